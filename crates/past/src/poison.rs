//! A world that was deleted while it was stopped may have its poison input in its archive.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use anyhow::Result;
use reprise_types::{LogIndex, Position, WorldId, whereabouts};

#[derive(Debug, thiserror::Error)]
#[error(
    "the input at position {position} trips a fault in this program; `{flag} {}` gives the world before it",
    position.0.saturating_sub(1)
)]
pub(crate) struct Poison {
    position: Position,
    flag: String,
}

/// Turns the panic of an input into an error. The `flag` is how the command is told where to stop.
pub fn guarded<T>(flag: &str, replay: impl FnOnce() -> Result<T>) -> Result<T> {
    // Only the position is wanted back.
    whereabouts::enter(WorldId(0), LogIndex(0));
    let outcome = catch_unwind(AssertUnwindSafe(replay));
    let culprit = whereabouts::leave().and_then(|(_, place)| place.position);
    outcome.unwrap_or_else(|panic| {
        let Some(position) = culprit else {
            resume_unwind(panic)
        };
        let flag = flag.to_owned();
        Err(Poison { position, flag }.into())
    })
}
