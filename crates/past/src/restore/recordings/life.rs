//! One life, read from all that has it: an archive for each era in which it has gone on after a loss, and perhaps a data folder.
//!
//! A later era begins at a snapshot, so an earlier point is in an earlier era. No position is used in two of them,
//! unless they share the log up to there.

use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};

use reprise_types::Position;
use reprise_world::World;
use reprise_world::outside::Dealings;

use super::fixed::FixedArchive;
use crate::restore::Rollback;
use crate::{Past, Point, State, Unrecorded, cause_of};

pub(super) struct RecordedLife {
    /// In order. It has none if there is only a folder.
    pub eras: Vec<(FixedArchive, Past)>,
    pub folder: Option<Arc<Past>>,
    /// Whether the archive has entries that the folder lacks.
    pub is_folder_behind: bool,
}

pub(super) fn guarded<T>(replay: impl FnOnce() -> Result<T>) -> Result<T> {
    crate::guarded("--at", replay)
}

/// Where a recording takes up, if this is the error of one that lacks an earlier point.
fn start_of(error: &anyhow::Error) -> Option<Position> {
    match error.downcast_ref()? {
        Unrecorded::Earlier(start) | Unrecorded::Between(start, _) => Some(*start),
        _ => None,
    }
}

impl RecordedLife {
    /// The archive of its last era.
    pub(super) fn present(&self) -> Option<&FixedArchive> {
        self.eras.last().map(|it| &it.0)
    }

    /// The latest first.
    pub(super) fn pasts(&self) -> impl Iterator<Item = &Past> {
        let eras = self.eras.iter().rev().map(|it| &it.1);
        self.folder.as_deref().into_iter().chain(eras)
    }

    /// It may have no module.
    pub(super) fn state(&self, at: Point) -> Result<State> {
        let mut first_error = None;
        if let Some(folder) = &self.folder {
            match guarded(|| folder.any_state_at(at)) {
                Err(error) if start_of(&error).is_some() => first_error = Some(error),
                Err(error) if self.is_folder_behind && is_beyond_the_end(&error) => {}
                // A folder cannot show that its world was idle, so the planner has asked the archive.
                Err(error) => {
                    let Some(&Unrecorded::LaterTime(end)) = error.downcast_ref() else {
                        return Err(error);
                    };
                    return guarded(|| folder.any_state_at(Point::Position(end)));
                }
                state => return state,
            }
        }
        for (place, (archive, past)) in self.eras.iter().enumerate().rev() {
            let is_last = place + 1 == self.eras.len();
            if at == Point::End {
                archive.archive.check_end()?;
            }
            // The world was not idle after an earlier era, so that must reach the time.
            if let Some(time) = at.time().filter(|_| !is_last)
                && archive.last_time()? < Some(time)
                && !archive.archive.was_idle(archive.end, time)?
            {
                break;
            }
            match guarded(|| past.any_state_at(at)) {
                // A world that has lost every copy begins its era empty.
                Ok(state) if place > 0 && state.world.position() == Position(0) => {}
                Err(error) if start_of(&error).is_some() => _ = first_error.get_or_insert(error),
                Err(_) if !is_last && matches!(at, Point::Position(_)) => {}
                state => return state,
            }
        }
        Err(first_error.unwrap_or_else(|| anyhow!("the archive has nothing of that moment")))
    }

    /// Whether a later era has leapt over a position, which is then of log that an accepted loss gave up.
    pub(super) fn has_given_up(&self, position: Position) -> bool {
        let leaps_over = |past: &Past| {
            let state = guarded(|| past.any_state_at(Point::Position(position)));
            matches!(
                state.err().as_ref().and_then(cause_of),
                Some(Unrecorded::Between(..))
            )
        };
        self.eras.iter().skip(1).any(|it| leaps_over(&it.1))
    }

    /// As [`Past::first_turn_by`].
    pub(super) fn first_turn(
        &self,
        end: Position,
        holds: impl Fn(&World, Option<&Dealings>) -> bool,
    ) -> Result<Rollback> {
        let mut end = end;
        for (place, past) in self.pasts().enumerate() {
            match guarded(|| past.first_turn_by(end, &holds)) {
                Err(error) if place == 0 && self.is_folder_behind && is_beyond_the_end(&error) => {}
                Err(error) => end = end.min(start_of(&error).ok_or(error)?),
                turn => return turn,
            }
        }
        bail!("the recording does not go back to where the others stand")
    }

    /// The lives that it deals with after a position and up to a point.
    pub(super) fn dealings(&self, after: Position, mut to: Point) -> Result<Dealings> {
        let mut peers = Dealings::new();
        // Adds what a recording has, and says where that begins if it is too late.
        let mut add = |past: &Past, to| match guarded(|| past.add_dealings(after, to, &mut peers)) {
            Err(error) => {
                let start = start_of(&error).ok_or(error)?;
                guarded(|| past.add_dealings(start, to, &mut peers)).map(|()| Some(start))
            }
            Ok(()) => Ok(None),
        };
        // A folder may be behind the archive, as well as ahead of it.
        let mut missing = (self.folder.as_deref()).map_or(Ok(None), |it| add(it, to))?;
        let has_folder = self.folder.is_some() && missing.is_none();
        for (_, past) in self.eras.iter().rev() {
            if let Some(start) = missing {
                guarded(|| past.any_state_at(Point::Position(start)))?;
            }
            missing = add(past, to)?;
            let Some(start) = missing else { break };
            to = to.min(Point::Position(start));
        }
        let start = missing.filter(|_| !has_folder);
        ensure!(
            start.is_none(),
            Unrecorded::Earlier(start.unwrap_or_default())
        );
        Ok(peers)
    }
}

fn is_beyond_the_end(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Unrecorded::Later(_) | Unrecorded::LaterTime(_))
    )
}
