//! A position, with the world's time there.

use reprise_types::{Position, Timestamp};

/// Whatever brings a view to a position has one, so that no client is told the time of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dated {
    /// How far the world has run.
    pub position: Position,
    /// Its time when it stood there.
    pub time: Timestamp,
}
