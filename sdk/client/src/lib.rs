//! The Rust client for Reprise.
//!
//! It keeps a local copy of the rows that a player can see, runs each call at most once, and moves
//! to another node when its own fails, without the game having to notice. All of that is decided by
//! [`Core`], which does no I/O, so the simulator and the load generator run the code that ships.

mod cache;
mod config;
mod limits;
mod output;
mod sans_io;

pub use cache::{Cache, CachedTable, RowChange};
pub use config::{Config, Patience};
pub use output::{Event, LinkId, Output, Verdict};
pub use reprise_types as types;
pub use sans_io::{Core, ViewChange};
