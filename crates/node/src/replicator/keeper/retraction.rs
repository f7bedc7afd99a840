//! Taking back what a state has told others, once it has been found wrong.
//!
//! A world's clients may have taken its rows to other nodes, so a doubt is logged, at which every node
//! has such views loaded again. The directory's state has spoken only to this node's gateways.

use reprise_actor::{Fault, ToGateway};
use reprise_types::input::Input;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, Position, WorldId};

use crate::replicator::delivery::Delivery;
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(in crate::replicator) struct Retraction {
    /// The last entry that a wrong state was given, until a doubt has been seen after it.
    owed_after: Option<LogIndex>,
    /// The first attempt is made at once. Only a copy that serves again can tell that another is needed.
    is_urgent: bool,
    retry_at: Moment,
}

impl Retraction {
    pub(super) fn begin(&mut self, fault: &Fault, delivery: &Delivery, turn: &mut Turn<'_>) {
        if turn.world != WorldId::DIRECTORY {
            self.owed_after = self.owed_after.max(Some(delivery.delivered()));
            // Every copy may have stopped at the same input, and then none could run a doubt.
            self.is_urgent |= fault.place.is_none();
            return;
        }
        let host = &mut *turn.host;
        let is_corrupted = !host.agreed_listing.is_intact() || !host.listing.is_intact();
        if !host.agreed_listing.is_intact() {
            host.agreed_listing = host.process.empty_listing();
        }
        if is_corrupted {
            host.listing = host.agreed_listing.clone();
        }
        // A listing that nothing speaks against is better than none at all.
        let is_suspect = is_corrupted || fault.divergence.is_some();
        if (is_suspect || host.agreed_listing.position() > Position(0))
            && !planted("keep-wrong-listing")
        {
            let state = delivery.progress().incarnation;
            let news = || ToGateway::Withdrawn(state, host.agreed_listing.clone());
            (host.process).tell_gateways(turn.world, turn.effects, news);
        }
    }

    /// The doubt to propose, if one is due. The world must have a primary.
    pub(in crate::replicator) fn advance(
        &mut self,
        is_serving: bool,
        delivery: &Delivery,
        turn: &mut Turn<'_>,
    ) -> Option<Input> {
        (self.owed_after).take_if(|after| *after < delivery.progress().checks.doubted);
        self.owed_after?;
        let is_due =
            std::mem::take(&mut self.is_urgent) || is_serving && turn.has_come(self.retry_at);
        is_due.then(|| {
            reached("node: a copy that was wrong has a doubt logged");
            self.retry_at = turn.wake_after(turn.tuning().input_retry);
            Input::Doubt
        })
    }
}
