//! Which part of a copy each peer's message is for.

use reprise_actor::{Mail, Report};
use reprise_replication::Need;
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId, WorldId};

use super::WorldCopy;
use crate::host::context::Context;
use crate::host::requests::{DirectoryNews, HostRequest};
use crate::peers::InFlightKey;
use crate::peers::message::{Message, SnapshotMessage};
use crate::state::Sources;

impl WorldCopy {
    /// Whether a sleeping copy must wake for it. It can lend the snapshot that it has.
    fn must_wake_for(&self, message: &Message) -> bool {
        match message {
            Message::Snapshot(SnapshotMessage::Want { first, .. }) => {
                (self.state_manager.proven()).is_none_or(|it| it.label().index < *first)
            }
            other => matches!(
                other,
                Message::Forward { .. } | Message::Trace(_) | Message::AwaitArchive
            ),
        }
    }

    fn prepare_for(&mut self, message: &Message, context: &mut Context<'_>) {
        if self.must_wake_for(message) {
            self.wake(context);
        }
        if matches!(message, Message::Trace(_) | Message::Traced(_)) {
            self.turns.want_inputs_moved(context.now());
        }
    }

    pub(crate) fn on_message(&mut self, from: NodeId, message: Message, context: &mut Context<'_>) {
        if let Some(request) = message.end_request() {
            return self.on_end_request(from, request, context);
        }
        self.prepare_for(&message, context);
        match message {
            Message::Snapshot(SnapshotMessage::Remind { index, .. }) if self.has_abandoned() => {
                context.send(
                    from,
                    Message::Snapshot(SnapshotMessage::Withdrawn { index }),
                );
            }
            _ if self.has_abandoned() => {}
            Message::Replication(message) => self.on_replication(from, message, context),
            Message::NoCopy { has_left: true } => self.group.on_no_copy(from),
            Message::NoCopy { has_left: false } => self.group.forget(from),
            Message::ShutOut if self.group.primary() == Some(from) => self.group.forget(from),
            Message::ShutOut | Message::Relayed { .. } | Message::Played => {}
            Message::Forward { inputs, checks } if self.group.is_primary() => {
                self.note_forwarded(from, !inputs.is_empty() || checks.is_empty(), context);
                self.courier.on_checks(&checks);
                self.intake.add(inputs, checks);
            }
            Message::Trace(question) if self.group.is_primary() => {
                self.intake.in_flight.on_question(from, question)
            }
            Message::Forward { .. } | Message::Trace(_) => self.group.introduce_to(from, context),
            Message::Traced(trace) => self.intake.in_flight.on_answer(trace),
            Message::Volunteer { order, serves } => {
                self.moves.on_offer(from, order, serves, context)
            }
            Message::AwaitArchive => self.on_archive_awaited(from, context),
            Message::End { .. }
            | Message::ForceEnd
            | Message::EndIfIdle(_)
            | Message::Abandon { .. }
            | Message::Ending(..)
            | Message::Abandoning(_) => {}
            Message::Outside(mail) => self.on_mail(from, mail, context),
            Message::WantTemplate(by) => self.on_template_wanted(from, by, context),
            Message::Template(steps) => self.matches.filler.on_template(from, steps, context),
            Message::Nominate => self.nominate(),
            Message::Lagging { is_swamped } => self.apply_lag.on_lagging(from, is_swamped, context),
            Message::StandingWait(wait) => {
                self.system_inputs
                    .on_standing_wait(wait, None, &mut self.intake, context)
            }
            Message::Replaying => self.service.comeback.on_replaying_peer(context),
            Message::Slow => self.spread.on_slow_peer(from, context),
            Message::Invite(invitation) => {
                let primary = self.group.primary();
                (self.spread).on_invited(from, invitation, primary, &self.delivery, context);
            }
            Message::Snapshot(SnapshotMessage::Offer { history, .. })
                if !self.group.may_borrow_from(history) => {}
            Message::Snapshot(message) => {
                let sources = Sources::of(&self.group, self.last_primary);
                self.state_manager
                    .on_message(from, message, sources, context);
            }
            Message::FetchEntries { base }
                if context.is_crossing(from, InFlightKey::FetchedEntries(base)) => {}
            Message::FetchEntries { base } => self.on_fetch_entries(from, base, context),
            Message::FetchedEntries { after, entries } => {
                self.on_fetched(from, after, entries, context)
            }
        }
    }

    /// Hash checks alone show no client at the replica that has forwarded them.
    fn note_forwarded(&mut self, from: NodeId, has_client: bool, context: &mut Context<'_>) {
        if context.world == WorldId::DIRECTORY {
            let entry = reprise_types::LogIndex(self.group.last_index().0 + 1);
            (context.shard.common().directory_batches).on_forwarded(from, entry);
        }
        let now = context.now();
        self.turns.want_inputs_moved(now);
        if has_client {
            self.standby.on_use(now);
            self.on_use(context);
        }
    }

    pub(super) fn on_mail(&mut self, from: NodeId, mail: Mail, context: &mut Context<'_>) {
        if self.sleep.is_resting() && self.group.is_primary() {
            return self.wake_for_mail(from, mail, context);
        }
        // Senders repeat it, and no end could follow a steady stream of it.
        if self.finisher.is_closing() {
            return;
        }
        self.turns.want_inputs_moved(context.now());
        let is_use = self.courier.on_mail(
            from,
            mail,
            (&self.group, &self.delivery),
            &mut self.intake,
            context,
        );
        if is_use {
            self.matches.on_use();
        }
    }

    fn on_fetched(
        &mut self,
        from: NodeId,
        after: EntryId,
        entries: Vec<reprise_wal::Entry>,
        context: &mut Context<'_>,
    ) {
        if self.state_manager.is_fetching_entries()
            && let Some(write) = self.group.prepend(after, entries, context)
        {
            self.state_manager
                .on_fetched_entries(Some(from), after, write, context);
        }
    }

    fn on_fetch_entries(&mut self, from: NodeId, base: EntryId, context: &mut Context<'_>) {
        let earlier = self
            .group
            .log()
            .ending_at(base, context.tuning().message_bytes);
        if let Some((after, entries)) = earlier {
            let message = Message::FetchedEntries { after, entries };
            context.send_keyed(from, InFlightKey::FetchedEntries(base), message);
        }
    }

    fn on_replication(
        &mut self,
        from: NodeId,
        message: reprise_replication::Message,
        context: &mut Context<'_>,
    ) {
        if message.leads().is_some() {
            self.last_primary = Some(from);
        } else if self.removed_copies.shuts_out(from, &self.group, context) {
            return;
        }
        let had_rival = self.group.has_rival();
        let need = self.group.on_message(message, context);
        if need.is_some() {
            self.turns.want_review();
            self.wake(context);
        }
        match need {
            Some(Need::Snapshot(_)) if self.stays_only_for_the_archive(context) => {}
            Some(Need::Snapshot(first)) => {
                self.fence.on_behind(first);
                self.state_manager
                    .on_behind(first, &mut self.delivery, context);
            }
            Some(Need::FreshStart) => {
                reached("node: a copy has missed the acceptance of a loss");
                self.lifecycle.give_up(context.now());
            }
            Some(Need::Company) => {
                self.is_outgrown = true;
                self.lifecycle.give_up(context.now());
            }
            Some(Need::Choice) if had_rival => {}
            Some(Need::Choice) => {
                let (world, peer) = (
                    context.world,
                    context.host.directory.name(from, context.config()),
                );
                context.report(Report::RivalCopy { world, peer });
                // A confined reader has a say in its own worlds' logs, and none in the directory's.
                if world == WorldId::DIRECTORY {
                    context.request(HostRequest::Directory(DirectoryNews::Rival));
                }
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
        // They may have told of a request.
        if self.group.copies().any(|it| it == peer) {
            self.matches.on_use();
        }
        self.group.on_messages_lost(peer, now)
    }
}
