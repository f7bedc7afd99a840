//! The state machine that every copy of a world runs: a batch of inputs in, notices and changes out.
//!
//! A [`World`] has two halves, each with its own hash. The *state* is what the game can see: rows,
//! counters, timers and the module. The *receipts* are what makes a retry safe: sessions, and the
//! answers that their clients may still ask for. A failed transaction leaves the first as it was,
//! and its answer is stored in the second.
//!
//! Everything here follows from the log alone. A world does not know whether it is a primary, or
//! whether it is replaying.

mod audit;
mod clock;
pub mod edit;
mod fingerprint;
mod flips;
mod frozen;
mod game;
mod guests;
mod inputs;
mod keys;
pub mod limits;
mod output;
pub mod outside;
mod receipt_room;
mod rerun;
mod service;
mod sessions;
mod world;

pub use audit::{Audit, Checksums};
pub use clock::session_offset;
pub use flips::Part;
pub use frozen::{Frozen, Header, RestoreError};
pub use game::Admission;
pub use game::BEING_RESTORED;
pub use game::Candidate;
pub use game::QuotaUsage;
pub use game::import_columns;
pub use game::{FailedTimers, KeptTimer, ScoutRunner, ScoutView};
pub use guests::{GuestBytes, GuestNews};
pub use inputs::{attempt_of, hash_of_action};
pub use output::{
    Cost, Footprint, Notice, NoticeBody, Output, Pause, Refusal, Repeat, Run, Transaction,
};
pub use reprise_sandbox::{Event, HostFault};
pub use world::{Hashes, World};
