//! What a copy's parts know of its world's [end](crate::copy::ending).

use reprise_actor::{EndRequest, Remains};
use reprise_directory as directory;
use reprise_types::input::{Action, Batch, Input};
use reprise_types::probe::planted;
use reprise_types::{Features, LogIndex, NodeId, WorldId};
use reprise_wal::{Entry, RecordBody};

use super::WorldCopy;
use crate::copy::ending::{self, Debt};
use crate::host::context::Context;
use crate::host::requests::HostRequest;
use crate::peers::message::Message;
use crate::peers::reports::Answer;
use crate::state::poison;

/// A longer backlog is run, and not searched in each turn.
const MAX_SEARCHED_BYTES: usize = 256 << 10;

impl WorldCopy {
    pub(crate) fn has_abandoned(&self) -> bool {
        self.fence.abandoned.is_some()
    }

    pub(super) fn on_end_request(
        &mut self,
        from: NodeId,
        request: EndRequest,
        context: &mut Context<'_>,
    ) {
        self.wake(context);
        match request {
            EndRequest::Abandon { is_order } => self.on_abandon(from, is_order, context),
            _ if self.has_abandoned() => {}
            EndRequest::Prepare => self.finisher.on_asked(from, false, &self.group, context),
            EndRequest::Order => self.finisher.on_asked(from, true, &self.group, context),
            EndRequest::Force => self.finisher.on_forced(from, &self.group, context),
            EndRequest::OrderIfIdle(position) => {
                let (progress, group) = (self.delivery.progress(), &mut self.group);
                self.finisher
                    .on_asked_if_idle(from, position, progress, group, context);
            }
        }
    }

    fn on_abandon(&mut self, from: NodeId, is_order: bool, context: &mut Context<'_>) {
        if context.world == WorldId::DIRECTORY
            || context.host.disk.is_stalled() && !self.has_abandoned()
        {
            return;
        }
        if is_order && !self.has_abandoned() {
            self.fence.abandoned = Some(context.write(RecordBody::Abandon));
            let later = context.now() + context.tuning().node_lost;
            context.request(HostRequest::FinishAbandoningAt(later));
        }
        let answer = Answer {
            is_done: self
                .fence
                .abandoned
                .is_some_and(|it| context.is_flushed(it)),
            reach: self.delivery.progress().position,
            disk: self.group.life().disk,
            seats: self.group.configuration().lives().collect(),
        };
        match from == context.config().node {
            true => context.request(HostRequest::Abandoning(answer)),
            false => context.send(from, Message::Abandoning(answer)),
        }
    }

    pub(super) fn finish(&mut self, context: &mut Context<'_>) {
        if !self.fence.has_ended() && !self.finisher.is_asked() {
            return;
        }
        let stop = poison::stop(&self.state_manager, &self.fence, &self.group, context);
        let limit = self.fence.limit(self.group.commit());
        // The primary may have run an input at which a replica has stopped.
        let last =
            (self.last_entry(context)).map(|it| if self.group.is_primary() { it } else { limit });
        let reach = ending::reach(self.delivery.progress(), stop, limit);
        let has_ended = self.fence.has_ended() && !self.fence.is_up();
        let debt = match has_ended && !self.gather_remains(limit, context) && stop.is_none() {
            true => Debt::FinalReceipts,
            false => self.debt(),
        };
        (self.finisher).advance(&mut self.group, debt, last, reach, &self.archiver, context);
    }

    /// Takes from the last state of a world that has ended what the directory is to keep. Returns false while it lacks
    /// something that may yet come.
    fn gather_remains(&mut self, limit: LogIndex, context: &Context<'_>) -> bool {
        let (progress, listing) = (self.delivery.progress(), &context.host.directory);
        // This node's directory may be behind, as after a restart. No world's revision is ahead of the true one.
        let known = Features::at(listing.revision());
        let least = Features::at(listing.revision().max(progress.revision));
        let Remains { receipts, heard } = &self.finisher.remains;
        if receipts.is_some() && (heard.is_some() || !least.records_restores) {
            return true;
        }
        if !self.delivery.is_running() || progress.index < limit && !self.is_self_contained() {
            return false;
        }

        let (outside, tables) = (&progress.outside, listing.tables());
        let remains = &mut self.finisher.remains;
        // A successor that never opened has none of its line's inboxes.
        let has_inboxes = progress.is_published
            || directory::world(tables, context.world).is_some()
                && directory::source_of(tables, context.world).is_none();
        if known.keeps_final_receipts && has_inboxes && progress.are_inboxes_agreed() {
            (remains.receipts).get_or_insert_with(|| outside.final_receipts());
        }
        // A view that lacks a world which this one has heard from would leave that out.
        let is_recent =
            directory::newest_world(tables) >= outside.newest_heard().max(context.world);
        if known.records_restores && is_recent && remains.heard.is_none() {
            let peers = outside.correspondents();
            let peers = peers.filter(|_| !planted("deletions-hand-over-nothing"));
            let peers = peers.map(|(&nonce, it)| (&*it.name, nonce, it.position));
            remains.heard = Some(directory::heard_of(tables, peers));
        }
        (known.keeps_final_receipts || !least.keeps_final_receipts)
            && (remains.heard.is_some() || !least.records_restores)
    }

    /// Whether new inputs must wait, so that the state comes to the end of the log.
    pub(super) fn holds_inputs(&self) -> bool {
        self.finisher.is_closing() && self.delivery.progress().are_inboxes_agreed()
            || self.fence.hold().is_some()
    }

    /// Whether the entries that have yet to run cannot leave it owing anything, so that a long call need not be waited for.
    fn is_self_contained(&self) -> bool {
        let (progress, log) = (self.delivery.progress(), self.group.log());
        let is_plain = |input: &Input| {
            let action = input.keyed().map(|it| &it.action);
            !matches!(input, Input::Outside(_))
                && !matches!(action, Some(Action::Publish { .. } | Action::Restore(_)))
        };
        let has_plain_inputs = |it: &&Entry| {
            it.data.is_empty()
                || Batch::from_entry(&it.data).is_ok_and(|it| it.inputs.iter().all(is_plain))
        };
        let is_backlog_plain = || {
            let backlog = log.between(progress.index, log.last().index, MAX_SEARCHED_BYTES);
            progress.index.0 + backlog.take_while(has_plain_inputs).count() as u64
                == self.group.last_index().0
        };
        progress.schema.is_some()
            && !progress.can_reach_outside
            && progress.upgrade.is_none()
            && progress.outside.outbox.is_settled()
            && progress.are_inboxes_agreed()
            && log.at(progress.index).is_some()
            && is_backlog_plain()
    }

    pub(super) fn debt(&self) -> Debt {
        if self.fence.is_up() || self.is_self_contained() {
            return Debt::None;
        }
        let Some(progress) = self.delivery.inherited(&self.group) else {
            return Debt::Unknown;
        };
        let is_given_up =
            progress.is_paused || progress.outside.is_held || self.finisher.is_forced();
        if !is_given_up && !progress.outside.outbox.is_settled() {
            Debt::Outbox
        } else if !is_given_up && self.courier.owes_receipts() && !self.finisher.is_closing() {
            // Once an order has come, a steady sender must not keep the world from ending.
            Debt::Receipts
        } else if progress.index < self.group.last_index() || !progress.are_inboxes_agreed() {
            Debt::NoneYet
        } else {
            Debt::None
        }
    }

    /// The last entry that any copy may have run, if the world has ended. This one may be far behind.
    pub(super) fn last_entry(&self, context: &Context<'_>) -> Option<LogIndex> {
        self.fence.has_ended().then(|| self.last_run_entry(context))
    }

    /// The same for a world whose log is held or has ended.
    pub(super) fn last_run_entry(&self, context: &Context<'_>) -> LogIndex {
        let last = self.fence.limit(self.group.commit());
        let stop = poison::stop(&self.state_manager, &self.fence, &self.group, context);
        // A voter that could run the input would be leading, but any other copy may have gone on.
        let has_others = context.holders().len() > context.configuration.nodes().count()
            || directory::departure(context.host.directory.tables(), context.world).is_some();
        // A rewind has asked them.
        let is_sure = self.fence.is_up() || !has_others;
        let never_run = stop
            .filter(|it| is_sure && !it.may_have_run)
            .map(|it| it.entry);
        never_run.map_or(last, |entry| last.min(LogIndex(entry.0 - 1)))
    }
}
