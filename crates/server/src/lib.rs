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
//! `journal/decisions/threads.md` gives the reasons.

mod fetch;
mod files;
mod front;
mod keys;
mod limits;
mod peers;
mod runtime;
mod settings;
mod start;
mod storage;

pub use self::front::http::MODULE_HASH_HEADER;
pub use front::address_limiter::AddressLimits;
pub use front::http::{ArchiveEnd, HISTORIAN_ARGUMENT, make_page_for_parent};
pub use front::issuer::{ExpectedClaims, Issuers, JwtIssuer, KeySource, WorldsClaim};
pub use front::scrapers::MetricsTokens;
pub use keys::{NodeSecrets, ReaderSecrets};
pub use limits::STACK_BYTES;
pub use runtime::compiler::{COMPILER_ARGUMENT, compile_for_parent};
pub use runtime::last_words::name_input_on_abort;
pub use runtime::supervisor::{Exit, may_start_again};
pub use runtime::threads::spawn_detached;
pub use settings::{Defences, Rotation, Secrets, Settings};
pub use start::run;
pub use storage::bucket::{is_throttling, open_bucket, open_bucket_patiently, open_bucket_with};
pub use storage::disk::{
    FoundingNotes, RestoreSigns, create_durably, default_mark_folder, holder, mark_path, note_path,
    reach_path,
};
pub use storage::readmit::readmit;
pub use storage::verify::{
    KeptWorld, Verification, WorldVerification, read_kept_log, read_kept_world, verify,
};
