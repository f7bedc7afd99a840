//! The log that a node keeps on disk for all its worlds, and how it gets it back after a crash.
//!
//! Files are reached only through [`Folder`], so the simulator can cut the power under the code
//! that ships. `crates/wal/README.md` gives the byte layouts.

mod deleted;
mod log;
mod record;
mod seam;
pub mod sectors;

pub use deleted::{Deleted, DeletedRun};
pub use log::{Flaw, Log, LogError, LogOptions, OpenError, PADDING, Scrub, is_segment};
pub use record::{Archived, Asleep, KeptNote, Recovered, Run, WorldLog};
pub use record::{
    CORRUPT_ENTRY, Damage, Entry, HardState, Owner, Record, RecordBody, RecoveryReason,
};
pub use seam::{File, Folder, Mark};
