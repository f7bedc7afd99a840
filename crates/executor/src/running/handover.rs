//! What the executor gives its view actors, and how far behind they may fall.
//!
//! Now and then it pings them, behind its changes. If the next ping is due and the last has not been
//! answered, it runs no more entries until it is. So their queues are bounded, and a copy whose views
//! are slow is behind like any other: its gateways refuse calls, and then its clients go elsewhere.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    Dated, Done, Effect, FromExecutor, GatewayId, Ran, Ticket, ToGateway, ViewActorId, ViewEvent,
};
use reprise_query::ChangeLog;
use reprise_types::Moment;
use reprise_types::probe::reached;
use reprise_world::Notice;

use super::Running;
use crate::limits::{HANDOVER_BYTES, MAX_UNPINGED_BYTES};

#[derive(Default)]
pub(super) struct Handover {
    /// The entries since the last one.
    pub changes: ChangeLog,
    /// How long all those before them took to run.
    pub measured: Duration,
    /// What has been handed over since the last ping.
    unpinged_bytes: usize,
    pinged_at: Moment,
    unanswered_pings: usize,
}

impl Running {
    /// Pings the view actors if that is due, and says whether they have room for more entries.
    pub(crate) fn make_room(&mut self, now: Moment, effects: &mut Vec<Effect>) -> bool {
        let (config, handover) = (&self.process.config, &mut self.handover);
        let is_late = now >= handover.pinged_at + config.tuning.peer_timeout;
        if handover.unpinged_bytes <= if is_late { 0 } else { MAX_UNPINGED_BYTES } {
            return true;
        }
        if handover.unanswered_pings > 0 {
            reached("node: an executor waits for its view actors");
            return false;
        }
        (handover.unpinged_bytes, handover.pinged_at) = (0, now);
        handover.unanswered_pings = config.view_actor_ids().count();
        self.tell_view_actors(effects, || FromExecutor::Ping);
        true
    }

    pub(crate) fn on_pong(&mut self) {
        self.handover.unanswered_pings -= 1;
    }

    pub(super) fn hand_over(&mut self, waiting_since: Moment, effects: &mut Vec<Effect>) {
        let (config, boot) = (&self.process.config, self.process.boot);
        let is_ours = |it: &Notice| (it.to.node, it.to.boot) == (config.node, boot);
        let count = self.output.notices.iter().filter(|it| is_ours(it)).count();
        let room = |_| Vec::with_capacity(count.div_ceil(config.view_actors.into()));
        let mut notices: Vec<_> = config.view_actor_ids().map(room).collect();
        for notice in self.output.notices.drain(..).filter(is_ours) {
            let actor = config.view_actor_of(Ticket(notice.to.ticket).gateway());
            notices[usize::from(actor.0)].push(notice);
        }
        self.handover.unpinged_bytes += count * HANDOVER_BYTES;
        let changes = self.handover.changes.take();
        let measured = self.effort.measured;
        let ran_for = measured - std::mem::replace(&mut self.handover.measured, measured);
        if changes.is_empty() && notices.iter().all(Vec::is_empty) {
            return;
        }

        self.handover.unpinged_bytes += HANDOVER_BYTES + changes.bytes();
        let changes = Arc::new(changes);
        for (actor, notices) in config.view_actor_ids().zip(notices) {
            let ran = Ran {
                changes: changes.clone(),
                notices,
                at: self.at(),
                waiting_since,
                ran_for,
                world_bytes: self.world.tables().logical_bytes() as usize,
                undone_bytes: self.world.tables().undone_bytes(),
            };
            effects.push(self.tell_view_actor(actor, FromExecutor::Ran(ran)));
        }
    }

    /// Where the world stands.
    pub(super) fn at(&self) -> Dated {
        Dated {
            position: self.world.position(),
            time: self.world.time(),
        }
    }

    /// Answers a gateway, behind everything that it has been told.
    pub(super) fn answer(&self, ticket: Ticket, done: Done) -> Effect {
        self.tell_gateway(ticket.gateway(), ToGateway::Done(ticket, done))
    }

    pub(super) fn tell_gateways(&self, effects: &mut Vec<Effect>, news: impl Fn() -> ToGateway) {
        let gateways = self.process.config.gateway_ids();
        effects.extend(gateways.map(|gateway| self.tell_gateway(gateway, news())));
    }

    fn tell_gateway(&self, gateway: GatewayId, news: ToGateway) -> Effect {
        let actor = self.process.config.view_actor_of(gateway);
        self.tell_view_actor(actor, FromExecutor::Forward(gateway, news))
    }

    pub(crate) fn tell_view_actors(
        &self,
        effects: &mut Vec<Effect>,
        news: impl Fn() -> FromExecutor,
    ) {
        let actors = self.process.config.view_actor_ids();
        effects.extend(actors.map(|actor| self.tell_view_actor(actor, news())));
    }

    pub(super) fn tell_view_actor(&self, actor: ViewActorId, news: FromExecutor) -> Effect {
        let event = ViewEvent::Executor(self.generation(), news);
        Effect::Views(self.applied.world, actor, event)
    }
}
