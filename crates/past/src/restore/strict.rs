//! A request that the store has failed to answer ends the plan, whoever asked.
//!
//! The planner does without much that is damaged or missing, and a record then says so for good. It must never do that
//! for want of an answer that another try would give.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use reprise_types::{FoundingId, Position, Timestamp, WorldId};
use reprise_world::outside::Dealings;

use super::{
    Birth, Bounds, ClusterFacts, Directory, DirectoryAt, Ending, Facts, FinalState, LifeId,
    Refusal, Rollback, Standing,
};
use crate::{Point, may_pass};

/// The same facts, which note the first such failure.
pub(super) struct StrictFacts<'a> {
    facts: &'a dyn Facts,
    failure: OnceLock<String>,
}

impl<'a> StrictFacts<'a> {
    pub(super) fn new(facts: &'a dyn Facts) -> Self {
        let failure = OnceLock::new();
        Self { facts, failure }
    }

    /// Fails if there has been one.
    pub(super) fn check(&self) -> Result<(), Refusal> {
        self.failure.get().map_or(Ok(()), |problem| {
            Err(Refusal::Archive(format!(
                "the archive did not answer, so nothing has been changed: {problem}. Run this again. If one file can \
                 never be read, move it out of the archive"
            )))
        })
    }

    fn note(&self, error: &anyhow::Error) {
        if may_pass(error) {
            self.failure.get_or_init(|| format!("{error:#}"));
        }
    }
}

macro_rules! ask {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $answer:ty;)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> Result<$answer> {
            self.facts.$name($($argument),*).inspect_err(|it| self.note(it))
        }
    )*};
}

impl Facts for StrictFacts<'_> {
    ask! {
        clusters() -> Vec<ClusterFacts>;
        archive_interval() -> Duration;
        progress(cluster: FoundingId) -> Duration;
        directory(cluster: FoundingId, at: Point) -> DirectoryAt;
        newest_world_by(cluster: FoundingId, time: Timestamp) -> WorldId;
        directory_within(cluster: FoundingId, end: Position, bounds: &BTreeMap<WorldId, Position>) -> Directory;
        lives(name: &str) -> Vec<LifeId>;
        birth(life: &LifeId) -> Option<Birth>;
        parent(life: &LifeId) -> Option<(LifeId, Position)>;
        has_opened(life: &LifeId) -> bool;
        is_recorded(life: &LifeId) -> bool;
        ending(life: &LifeId) -> Ending;
        was_idle(life: &LifeId, time: Timestamp) -> bool;
        last_time(life: &LifeId) -> Option<Timestamp>;
        known_position(life: &LifeId) -> Position;
        standing(life: &LifeId, at: Point) -> Standing;
        rollback(life: &LifeId, end: Position, bounds: &Bounds) -> Rollback;
        dealings(life: &LifeId, after: Position, through: Option<Position>) -> Dealings;
        final_state(life: &LifeId) -> FinalState;
    }

    fn has_traded(&self, name: &str) -> bool {
        self.facts.has_traded(name)
    }
}
