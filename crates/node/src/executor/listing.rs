//! The directory's executor is how a node learns which worlds there are.

use reprise_store::Tables;
use reprise_types::WorldId;
use reprise_world::directory;

use crate::gateway::ToGateway;
use crate::replicator::ToReplicator;
use crate::{Effect, Process, ReplicatorEvent};

#[derive(Default)]
pub(super) struct Listing {
    latest: WorldId,
}

impl Listing {
    /// Tells the other actors of each world that they have not been told of.
    pub(super) fn announce(
        &mut self,
        tables: &Tables,
        process: &Process,
        effects: &mut Vec<Effect>,
    ) {
        let known = self.latest;
        for world in directory::worlds(tables).filter(|world| world.id > known) {
            let listed = ToReplicator::Listed(world.boots);
            effects.push(Effect::Replicator(ReplicatorEvent::Local(world.id, listed)));
            process.tell_gateways(world.id, effects, || ToGateway::Named(world.name.clone()));
            self.latest = world.id;
        }
    }
}
