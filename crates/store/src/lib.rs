//! A world's tables: packed rows in copy-on-write ordered trees.
//!
//! One thread writes through a [`Store`], in transactions that an undo list can roll back. Every
//! read goes through [`Tables`], and a clone of that is a frozen view that any thread may keep.
//! Nothing that can be observed from outside, the state hash included, depends on a tree's shape,
//! so copies that came to the same rows by different roads agree.

mod audit;
mod checkpoint;
mod draft;
mod entries;
mod fired_timer;
mod known_leaves;
mod limits;
mod migrate;
mod mirror;
mod partial_index;
mod plan;
mod prefetch;
mod range;
mod recount;
mod restore;
mod row;
mod sabotage;
mod store;
mod table;
mod tables;
mod trail;
mod tree;
mod warming;

pub use audit::Audit;
pub use checkpoint::Checkpoint;
pub use entries::{Entries, IndexEntry};
pub use fired_timer::FiredTimer;
pub use known_leaves::KnownLeaves;
pub use limits::{USUAL_CHANGES, free_unusual_room};
pub use migrate::{Frontier, Functions, Migration};
pub use mirror::Mirror;
pub use partial_index::IndexPredicate;
pub use prefetch::{prefetch, prefetch_lines, prefetch_room, prefetch_whole};
pub use range::{Direction, KeyRange};
pub use recount::{Corruption, Recount, Tally};
pub use restore::{Assembly, Part};
pub use row::Row;
pub use store::{Change, Store};
pub use table::WriteError;
pub use tables::{Scan, Tables};
pub use trail::{Lookups, Trail};
pub use tree::{Generation, Span, Sweep};
