//! Asking a world's primary for [its end](crate::copy::ending), on behalf of a gateway that is deleting it.

use reprise_actor::{Effect, Now, Ticket};
use reprise_types::WorldId;

use crate::copy::ending::RETRIES_REMEMBERED;
use crate::peers::message::{Body, Message};
use crate::replicator::Replicator;

impl Replicator {
    /// Any voter may be the primary.
    pub(crate) fn ask_for_end(
        &mut self,
        (world, ticket): (WorldId, Ticket),
        message: impl Fn() -> Message,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let config = &self.host.process.config;
        let until = now.steady + config.tuning.input_retry * RETRIES_REMEMBERED;
        let own = config.node;
        let is_new = (self.host.deletions.0.insert((world, ticket), until)).is_none();
        self.host.are_links_stale |= is_new;
        let mut voters = self.host.likely_voters(world);
        // The directory's likely voters are those among this node's peers.
        if world == WorldId::DIRECTORY && !voters.contains(&own) {
            voters.push(own);
        }
        for voter in voters {
            let message = message();
            match voter == own {
                true => self.deliver(own, world, message, now, effects),
                false => (self.host.peers).send(voter, Body::World(world, message), effects),
            }
        }
    }
}
