//! A log on three disks. `crates/replication/README.md` has the protocol and the reasons why it is safe.
//!
//! A [`Group`] is one copy's part in one world's Raft group. The crate owns the entries, elections,
//! who votes, and recovery. It must not know what an entry means, how a snapshot travels, or where a
//! world ought to live. It does no I/O, but asks a [`Host`].
//!
//! Raft itself is the `raft` crate, and its ids are [lives](reprise_types::membership::VoterId). All that
//! we add to its safety argument is in [`rules`].
//!
//! # Where the `raft` crate is not used as its authors meant
//!
//! | | What we do | Why | Where |
//! |---|---|---|---|
//! | 1 | Lower an acknowledgement to what the primary has flushed, and repeat it after the flush | Promise 1: two replicas must not commit without the primary's disk | `primary.rs` |
//! | 2 | Declare a candidate elected, or an entry committed, on the word of stand-ins | The crate counts only seated lives, and a power cut leaves none | `recovery.rs` |
//! | 3 | Start Raft again from a snapshot that the copy has fetched, and tell a replica where the primary's log begins with an empty append | A snapshot is gigabytes, and may come from any peer | `group.rs` |
//! | 4 | Keep learners out of the log | Stand-ins must be sent entries when nothing can be committed, and every node is a learner of the directory | `membership.rs` |
//! | 5 | Never tick: campaign, step down and send heartbeats by what the node knows of its peers, and drop repeats of what a link still carries | An idle world must cost no messages, and a slow link must not fill with repeats | `election.rs`, `primary.rs` |
//! | 6 | Tell a successor to stand once it really has the log | Under 1, a primary whose disk has stalled never seems to have a successor | `transfer.rs` |
//! | 7 | Give a candidate a configuration that is in no log, and a far later epoch | The crate has no way to go on once a majority is gone for good | `forced.rs` |
//! | 8 | Stream the log to a copy that has acknowledged nothing | A primary that has handed over with a stalled disk still has players | `primary.rs` |
//! | 9 | Append entries and count acknowledgements without the crate's messages and batches, while nothing is out of the ordinary | Those cost more than all else that a small world's entry needs | `express/` |
//! | 10 | Answer a new group's first request for a vote before it has come, and stream to logs that are known to be empty | Players wait for a new match | `founding.rs` |
//! | 11 | Answer a seated replica's read with no round of heartbeats | The two are a majority, and the replica takes no answer from an epoch that it has left | `reads.rs` |

mod backoff;
mod block_queue;
mod counts;
mod distrust;
mod election;
mod express;
mod forced;
mod founding;
mod group;
mod host;
mod log;
mod lone;
mod membership;
mod merging;
mod message;
mod obstacle;
mod primary;
mod raw;
mod reads;
mod ready;
mod recovery;
pub mod rules;
mod storage;
mod transfer;
mod uncommitted;
mod validation;

pub use express::{Item, Logged, Outcome, Row};
pub use founding::first_candidate;
pub use group::{Group, Need};
pub use host::{Host, Settings};
pub use log::Log;
pub use message::{History, Message};
pub use obstacle::Obstacle;
