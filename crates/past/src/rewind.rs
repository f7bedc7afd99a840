//! Going back to just before an input that no copy can run.
//!
//! The copies are asked where they have stopped, and one voter's data folder is replayed to there. No
//! one has seen a later position if no copy has ever run the input, so then nothing is lost. A fence
//! in the log keeps that so until the world has been deleted.

use std::sync::Arc;

use anyhow::{Result, ensure};
use reprise_sandbox::Runtime;
use reprise_types::Position;
use reprise_types::probe::planted;
use reprise_types::whereabouts::Stop;
use serde::Deserialize;

use crate::{KeptLog, Past, Point, State};

/// What one copy said when it was asked for its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// It could not be asked.
    Silent,
    /// It has been taken away, and no primary has been seen to serve since.
    Departed,
    /// It has not stopped at any input.
    NotStopped,
    /// It has.
    Stopped(Stop),
}

impl Word {
    /// Reads the answer to a request for a copy's status.
    pub fn in_status(status: &serde_json::Value) -> Self {
        Stop::deserialize(&status["stop"]).map_or(Self::NotStopped, Self::Stopped)
    }
}

/// Where a world would go back to, and at what risk.
#[derive(Debug, PartialEq, Eq)]
pub struct Rewind {
    /// The first input to be left out.
    pub stop: Stop,
    /// The reasons to fear that a client has seen that input run. With none, nothing is lost so far.
    pub risks: Vec<String>,
    /// Whether every copy that has stopped knows the world to be fenced. Only then is nothing lost later.
    pub is_fenced: bool,
}

impl Rewind {
    /// Takes the word of every copy, by its node's name. There is no rewind unless one has stopped.
    pub fn plan(copies: &[(String, Word)]) -> Option<Self> {
        let stops = copies.iter().filter_map(|(_, word)| match word {
            Word::Stopped(stop) => Some(*stop),
            _ => None,
        });
        // A copy that has never run an earlier input has never run this one.
        let stop = stops.clone().max_by_key(|stop| stop.position)?;

        let risks = copies.iter().filter_map(|(node, word)| {
            let risk = match word {
                Word::Silent if planted("rewind-past-silent-copy") => return None,
                Word::Silent => "cannot be asked",
                Word::Departed if planted("rewind-past-departed-copy") => return None,
                Word::Departed => "had a copy, which has been removed and may have run further",
                Word::NotStopped => "has not stopped at that input",
                Word::Stopped(it) if it.may_have_run => "may have run further before it stopped",
                Word::Stopped(_) => return None,
            };
            Some(format!("node {node} {risk}"))
        });
        let risks = risks.collect();
        let is_fenced = { stops }.all(|stop| stop.is_fenced);
        Some(Self {
            stop,
            risks,
            is_fenced,
        })
    }

    /// The last position that is kept.
    pub fn position(&self) -> Position {
        Position(self.stop.position.0.saturating_sub(1))
    }

    /// The world at that position. The input itself is never run.
    pub fn replay(
        &self,
        mut kept: KeptLog,
        runtime: Arc<Runtime>,
        threads: usize,
    ) -> Result<State> {
        let Stop {
            world,
            entry,
            epoch,
            ..
        } = self.stop;
        ensure!(
            kept.world == world,
            "this folder holds another world of that name"
        );

        // A log learns late what is committed, and may never if the world stops. But two logs that
        // have one entry in common are alike up to there.
        let place = entry.0.checked_sub(kept.log.base.0.0 + 1);
        let found = place.and_then(|it| kept.log.entries.get(it as usize));
        ensure!(
            found.is_some_and(|it| it.epoch == epoch),
            "this folder's log does not have the input; try another voter's"
        );
        kept.log.commit = entry;

        let recording = Box::new(kept);
        let past = Past {
            recording,
            runtime,
            threads,
            may_run_on: true,
        };
        past.state_at(Point::Position(self.position()))
    }
}
