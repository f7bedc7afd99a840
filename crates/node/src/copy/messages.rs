//! Which part of a copy each peer's message is for.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use reprise_actor::{Report, ToGateway};
use reprise_replication::Need;
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId, WorldId};

use super::WorldCopy;
use crate::peers::Cargo;
use crate::peers::message::{Message, SnapshotMessage};
use crate::replicator::turn::Turn;
use crate::state::Sources;

impl WorldCopy {
    pub(crate) fn on_message(&mut self, from: NodeId, message: Message, turn: &mut Turn<'_>) {
        match message {
            Message::Abandon { is_order } => self.on_abandon(from, is_order, turn),
            Message::Snapshot(SnapshotMessage::Remind { index, .. }) if self.has_abandoned() => {
                turn.send(
                    from,
                    Message::Snapshot(SnapshotMessage::Withdrawn { index }),
                );
            }
            _ if self.has_abandoned() => {}
            Message::Replication(message) => self.on_replication(from, message, turn),
            Message::NoCopy { has_left: true } => self.group.on_no_copy(from),
            Message::NoCopy { has_left: false } => self.group.forget(from),
            Message::ShutOut if self.group.primary() == Some(from) => self.group.forget(from),
            Message::ShutOut => {}
            Message::Forward { inputs, checks } if self.group.is_primary() => {
                self.intake.add(inputs, checks);
            }
            Message::Trace(question) if self.group.is_primary() => {
                self.intake.under_way.on_question(from, question)
            }
            Message::Forward { .. } | Message::Trace(_) => self.group.introduce_to(from, turn),
            Message::Traced(trace) => self.intake.under_way.on_answer(trace),
            Message::Volunteer { order, serves } => self.moves.on_offer(from, order, serves, turn),
            Message::End { is_order } => {
                (self.finisher).on_asked(from, is_order, &mut self.group, turn)
            }
            Message::EndIfIdle(position) => {
                let progress = self.delivery.progress();
                (self.finisher).on_asked_if_idle(from, position, progress, &mut self.group, turn)
            }
            Message::Ending(..) | Message::Abandoning(_) => {}
            Message::Nominate => self.nominate(),
            Message::Lagging { is_swamped } => self.pace.on_lagging(from, is_swamped, turn),
            Message::Slow => self.spread.on_slow_peer(from, turn),
            Message::Invite(invitation) => {
                let left = Arc::new(AtomicUsize::new(invitation.players));
                let news = || ToGateway::Invited(from, invitation, left.clone());
                (turn.host.process).tell_gateways(turn.world, turn.effects, news);
            }
            Message::Snapshot(SnapshotMessage::Offer { history, .. })
                if !self.group.may_borrow_from(history) => {}
            Message::Snapshot(message) => {
                let sources = Sources::of(&self.group, self.last_primary);
                self.keeper.on_message(from, message, sources, turn);
            }
            Message::Recall { base } if turn.is_crossing(from, Cargo::Recalled(base)) => {}
            Message::Recall { base } => {
                let earlier = self
                    .group
                    .log()
                    .ending_at(base, turn.tuning().message_bytes);
                if let Some((after, entries)) = earlier {
                    let message = Message::Recalled { after, entries };
                    turn.send_cargo(from, Cargo::Recalled(base), message);
                }
            }
            Message::Recalled { after, entries } => {
                if self.keeper.is_recalling()
                    && let Some(write) = self.group.prepend(after, entries, turn)
                {
                    self.keeper.on_recalled(Some(from), after, write, turn);
                }
            }
        }
    }

    fn on_replication(
        &mut self,
        from: NodeId,
        message: reprise_replication::Message,
        turn: &mut Turn<'_>,
    ) {
        if message.leads().is_some() {
            self.last_primary = Some(from);
        } else if self.departures.shuts_out(from, &self.group, turn) {
            return;
        }
        let had_rival = self.group.has_rival();
        match self.group.on_message(message, turn) {
            Some(Need::Snapshot(first)) => {
                self.fence.on_behind(first);
                self.keeper.on_behind(first, &mut self.delivery, turn);
            }
            Some(Need::FreshStart) => {
                reached("node: a copy has missed the acceptance of a loss");
                self.lifecycle.give_up(turn.now());
            }
            Some(Need::Company) => {
                self.is_outgrown = true;
                self.lifecycle.give_up(turn.now());
            }
            Some(Need::Choice) if had_rival => {}
            Some(Need::Choice) => {
                let (world, peer) = (turn.world, turn.host.listing.name(from, turn.config()));
                turn.report(Report::RivalCopy { world, peer });
                // A confined reader has a say in its own worlds' logs, and none in the directory's.
                turn.host.has_rival |= world == WorldId::DIRECTORY;
            }
            None => {}
        }
    }

    /// See [`Group::screen`](reprise_replication::Group::screen).
    pub(crate) fn screen(
        &self,
        from: NodeId,
        message: reprise_replication::Message,
    ) -> Option<reprise_replication::Message> {
        self.group.screen(from, message)
    }

    /// The peer's process is a new one, or is gone.
    pub(crate) fn forget_peer(&mut self, peer: NodeId) {
        self.group.forget(peer);
    }

    /// Returns whether the copy needs a turn.
    pub(crate) fn on_messages_lost(&mut self, peer: NodeId, now: Moment) -> bool {
        self.group.on_messages_lost(peer, now)
    }
}
