//! A model of one world's replication, for the `stateright` checker. Quorums are counted by the product's
//! own [rules](reprise_replication::rules); Raft, disks, the network and the directory are modelled here.
//! `journal/decisions/modelling-replication.md` says what it covers and what it found.

mod action;
mod changes;
mod directory;
mod election;
mod entries;
mod faults;
mod flaw;
mod forced;
mod log;
mod lone;
mod mutants;
mod names;
mod network;
mod notes;
mod properties;
mod quorum;
mod scenario;
pub mod scenarios;
mod search;
mod settle;
mod state;

pub use flaw::Flaw;
pub use scenario::Scenario;
pub use search::{Failure, Outcome, search};
pub use state::Variant;
