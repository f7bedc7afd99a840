//! The requests to delete a world that this node's gateways are waiting on.

use std::collections::BTreeMap;

use reprise_actor::{Done, Effect, Ending, Ticket};
use reprise_types::{Moment, Position, WorldId};

/// The requests that this node's gateways are making, and until when each stands.
#[derive(Default)]
pub(crate) struct Deletions(pub BTreeMap<(WorldId, Ticket), Moment>);

impl Deletions {
    pub(crate) fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.0.keys().map(|&(world, _)| world)
    }

    /// Returns whether any has lapsed.
    pub(crate) fn prune(&mut self, now: Moment) -> bool {
        self.0.extract_if(.., |_, until| *until <= now).count() > 0
    }

    pub(crate) fn answer(
        &self,
        world: WorldId,
        ending: &Ending,
        reach: Position,
        effects: &mut Vec<Effect>,
    ) {
        let asked = self.0.keys().filter(|it| it.0 == world);
        effects.extend(asked.map(|it| it.1.done(world, Done::Ending(ending.clone(), reach))));
    }
}
