//! What this thread is executing, so that a panic or an abort can be blamed on the right input.
//!
//! Nothing that a world does depends on it. It is only read once the thread has come to grief,
//! perhaps by a signal handler, so it needs no lock and no allocation.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, LogIndex, Position, WorldId};

/// A place in a world's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The entry.
    pub entry: LogIndex,
    /// The input or transaction, unless it is the work before or after the entry's inputs.
    pub position: Option<Position>,
}

/// What a copy says of an input that it cannot get past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// Whose input it is.
    pub world: WorldId,
    /// The committed entry that holds it.
    pub entry: LogIndex,
    /// That entry's epoch, by which any log can be told to have the very same entries up to there.
    pub epoch: Epoch,
    /// The input or transaction.
    pub position: Position,
    /// Whether the node has run it before, as with another binary, or cannot be sure that it has not.
    pub may_have_run: bool,
    /// Whether it knows the world to be fenced, so that no binary can take it further.
    #[serde(default)]
    pub is_fenced: bool,
}

thread_local! {
    static ENTRY: Cell<Option<(WorldId, LogIndex)>> = const { Cell::new(None) };
    static POSITION: Cell<Option<Position>> = const { Cell::new(None) };
}

/// This thread begins to execute an entry.
pub fn enter(world: WorldId, entry: LogIndex) {
    ENTRY.set(Some((world, entry)));
    POSITION.set(None);
}

/// It has come to a position, or has finished the entry's inputs.
#[inline]
pub fn move_to(position: Option<Position>) {
    POSITION.set(position);
}

/// It executes no more. Returns where it was.
pub fn leave() -> Option<(WorldId, Place)> {
    let position = POSITION.take();
    let (world, entry) = ENTRY.take()?;
    Some((world, Place { entry, position }))
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.position {
            Some(position) => write!(out, "the input at position {position}"),
            None => write!(out, "entry {}", self.entry),
        }
    }
}
