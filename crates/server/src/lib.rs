//! The real shell around a node: it gives the actors threads, sockets, files and clocks.
//!
//! | Threads      | Run                                    | Own                  |
//! |--------------|----------------------------------------|----------------------|
//! | `replicator` | the replicator                         | the peers' sockets   |
//! | `log`        | group commits                          | the log              |
//! | `executor`   | whichever worlds have work             |                      |
//! | `gateway`    | one gateway each                       | the players' sockets |
//! | `job`        | whatever is too slow for the others    |                      |
//! | `archive`    | jobs that wait on the archive          |                      |
//! | `compile`    | jobs that wait on a compiler's process |                      |
//! | `http`       | requests, until they become WebSockets | the public port      |
//!
//! `journal/threads.md` gives the reasons.

mod bucket;
mod clients;
mod clock;
mod compiler;
mod cores;
mod disk;
mod executors;
mod http;
mod issuer;
mod jobs;
mod keys;
mod last_words;
mod limits;
mod mailbox;
mod metrics;
mod peers;
mod pool;
mod postgres;
mod reactor;
mod router;
mod settings;
mod socket;
mod start;
mod stopwatch;
mod supervisor;
mod tls;
mod verify;
mod views;
mod visitors;

pub use bucket::open_bucket;
pub use compiler::{COMPILER_ARGUMENT, compile_for_parent};
pub use disk::{
    Found, FoundingNotes, RestoreSigns, default_mark_folder, holder, mark_path, note_path,
    reach_path,
};
pub use http::{HISTORIAN_ARGUMENT, make_page_for_parent};
pub use issuer::{JwtIssuer, KeySource};
pub use keys::{NodeSecrets, ReaderSecrets};
pub use last_words::name_input_on_abort;
pub use settings::{Defences, Rotation, Secrets, Settings};
pub use start::run;
pub use supervisor::{Exit, may_start_again};
pub use verify::{Verification, WorldVerification, read_kept_log, verify};
pub use visitors::AddressLimits;
