//! Addressing the node's other actors, and the other nodes.

use rand::seq::IndexedRandom;
use reprise_actor::{Effect, ExecutorEvent, ReplicatorEvent, ToExecutor, ToReplicator};
use reprise_types::{Error, ErrorCode, WorldId};

use crate::Api;

impl Api<'_> {
    /// Where to send a request about a world of which this node has no copy. Its token goes along, so
    /// that is never a reader.
    pub(crate) fn any_holder(&mut self, world: WorldId) -> Option<String> {
        let servers = self
            .directory
            .servers(world)
            .filter(|&it| !self.directory.is_reader(it));
        let (up, down): (Vec<_>, Vec<_>) = servers.partition(|&node| self.directory.is_up(node));
        let node = *(up.choose(self.random)).or(down.first())?;
        Some(self.directory.member(node, &self.process.config)?.url)
    }

    /// Where to send a request that is beyond a confined reader.
    pub(crate) fn any_voter(&mut self, world: Option<WorldId>) -> Result<String, Error> {
        let url = self
            .directory
            .voters_urls(world, &self.process.config)
            .choose(self.random)
            .cloned();
        url.ok_or_else(|| ErrorCode::Unavailable.because("that takes a node that votes"))
    }

    pub(crate) fn tell_replicator(&mut self, world: WorldId, message: ToReplicator) {
        let event = ReplicatorEvent::Local(world, message);
        self.effects.push(Effect::Replicator(event));
    }

    pub(crate) fn tell_executor(&mut self, world: WorldId, message: ToExecutor) {
        let event = ExecutorEvent::Local(message);
        self.effects.push(Effect::Executor(world, event));
    }
}
