//! A copy's part in matches: lending a template, having a match [filled](super::filling), and ending one that is empty.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_actor::{Pending, ToExecutor};
use reprise_directory::{Match, is_overdue, set_overdue};
use reprise_limits::Retry;
use reprise_types::probe::reached;
use reprise_types::{Epoch, Features, LogIndex, Moment, NodeId, WorldId};

use super::WorldCopy;
use super::filling::{Filler, Steps};
use crate::copy::ending::Debt;
use crate::host::context::Context;
use crate::host::directory_news::Subject;
use crate::limits::MAX_TEMPLATE_LOANS;
use crate::peers::message::Message;

#[derive(Default)]
pub(super) struct Matches {
    /// What the directory says, if this world is a match.
    row: Option<Match>,
    /// Whether it is to be filled from its template, and not by a restore.
    awaits_template: bool,
    /// Whether the directory has said either way. A restarted copy runs before it has.
    is_listed: bool,
    pub(super) filler: Filler,
    /// The epoch in which this copy last led it.
    reign: Option<Epoch>,
    /// Since when no copy has had a player or a request, as far as this primary knows.
    empty_since: Option<Moment>,
    /// When its time ran out, if it has, and has not been used since.
    due_at: Option<Moment>,
    /// Whether this copy has had a request that the primary has not been told of.
    has_untold_request: bool,
    telling: Retry,
    /// Until when some player whom this node has told to wait may still come back.
    awaited_until: Option<Moment>,
    /// The matches that are waiting for this world's rows, each with its primary and when that gives up.
    loans: BTreeMap<WorldId, (NodeId, Moment, Pending<Steps>)>,
}

impl Matches {
    /// A client has sent the world something.
    pub(super) fn on_use(&mut self) {
        self.empty_since = None;
    }

    /// This copy has had a request, which may never reach the primary by itself.
    pub(super) fn on_request(&mut self) {
        self.on_use();
        self.has_untold_request = true;
    }

    /// A full node has told a player to come back after so long.
    pub(super) fn on_waiting_player(&mut self, wait: Duration, context: &Context<'_>) {
        let until = context.now() + wait + context.tuning().request_timeout;
        self.awaited_until = self.awaited_until.max(Some(until));
    }

    fn tell_of_requests(&mut self, primary: Option<NodeId>, context: &mut Context<'_>) {
        if self.awaited_until.is_some() {
            reached("node: a waiting player keeps a match from expiring");
            self.on_request();
            self.awaited_until.take_if(|it| *it <= context.now());
            context.wake_after(context.tuning().input_retry);
        }
        // A new primary starts its count afresh.
        let primary = primary.filter(|&it| it != context.config().node);
        self.has_untold_request &= primary.is_some();
        if let Some(primary) = primary.filter(|_| self.has_untold_request)
            && self.telling.fire(context.tuning().input_retry, context)
        {
            self.has_untold_request = false;
            let (inputs, checks) = Default::default();
            context.send(primary, Message::Forward { inputs, checks });
        }
    }

    /// Only an archive that fails keeps a due match for long, and play must not wait for the archive.
    fn tell_if_overdue(&mut self, context: &mut Context<'_>) {
        let is_now = self
            .due_at
            .is_some_and(|it| context.has_come(it + context.tuning().node_lost));
        let directory = &context.host.directory;
        if Features::at(directory.revision()).overdue_matches_make_way
            && is_overdue(directory.tables(), context.world) != is_now
        {
            context.tell_directory(Subject::Overdue, set_overdue(context.world, is_now));
        }
    }

    pub(super) fn is_match(&self) -> bool {
        self.row.is_some()
    }
}

impl WorldCopy {
    /// The directory lists the world, as a match or not. Returns whether the copy needs a turn.
    pub(crate) fn on_match_listed(&mut self, row: Option<Match>, awaits_template: bool) -> bool {
        (self.matches.filler).on_listed(row.as_ref().filter(|_| awaits_template));
        (self.matches.row, self.matches.awaits_template) = (row, awaits_template);
        !std::mem::replace(&mut self.matches.is_listed, true)
    }

    /// Whether the world may be a match that cannot be entered: not yet, or no longer. Only its primary knows that it
    /// has not begun to end, and by being asked has started its count again.
    pub(super) fn may_be_shut_match(&self) -> bool {
        let stays = self
            .matches
            .row
            .as_ref()
            .is_some_and(|it| it.expire_after_s == 0)
            || self.group.is_primary() && !self.finisher.has_proposed(&self.group);
        let progress = self.delivery.inherited(&self.group);
        let is_open = stays && progress.is_some_and(|it| it.is_published) && self.is_serving();
        !is_open && (self.matches.is_match() || !self.matches.is_listed)
    }

    /// Whether it leads a match that has just had no room for its template's rows.
    pub(crate) fn is_unfillable(&self) -> bool {
        self.matches.filler.is_refused()
    }

    /// Someone has asked for this world and will soon enter it. A match must be awake to say that it is filled.
    pub(crate) fn on_awaited(&mut self, context: &mut Context<'_>) {
        if self.sleep.is_asleep() || self.delivery.progress().is_published {
            self.on_use(context);
        }
    }

    pub(super) fn on_template_wanted(
        &mut self,
        from: NodeId,
        by: WorldId,
        context: &mut Context<'_>,
    ) {
        self.on_use(context);
        if self.matches.loans.len() < MAX_TEMPLATE_LOANS {
            let (steps, promise) = Pending::new(context.world);
            let until = context.now() + context.tuning().request_timeout;
            self.matches.loans.insert(by, (from, until, steps));
            self.reads.add_request(ToExecutor::Template(promise));
        }
    }

    pub(super) fn keep_matches(&mut self, context: &mut Context<'_>) {
        self.matches
            .loans
            .retain(|&world, (node, until, steps)| match steps.take() {
                Some(steps) => {
                    context.send_to_world(*node, world, Message::Template(steps));
                    false
                }
                None => !context.has_come(*until),
            });

        self.matches.tell_of_requests(self.group.primary(), context);

        self.fetch_template_early(context);
        let Some(Match {
            template,
            expire_after_s,
            ..
        }) = self.matches.row
        else {
            return;
        };
        let leads = self.group.is_primary() && !self.fence.has_ended();
        let reign = leads.then(|| self.group.epoch());
        if std::mem::replace(&mut self.matches.reign, reign) != reign || !leads {
            self.matches.empty_since = None;
        }
        self.matches.filler.follow(reign);
        // The first primary is sure to need the template, which can be on its way while the world begins.
        if leads && self.group.commit() == LogIndex(0) && self.matches.awaits_template {
            self.matches.filler.ask_once(template, context);
        }
        self.matches.due_at = self
            .fence
            .has_ended()
            .then(|| self.matches.due_at.unwrap_or(context.now()));
        if self.group.is_primary() && self.service.takes_clients() && !context.awaits_clocks() {
            if self.is_serving()
                && !self.delivery.progress().is_published
                && self.beginner.has_begun()
                && self.matches.awaits_template
            {
                let executed = self.delivery.progress().index;
                (self.matches.filler).advance(template, executed, &mut self.group, context);
            }
            self.expire(Duration::from_secs(expire_after_s.into()), context);
        } else {
            self.matches.empty_since = None;
        }
        if self.group.is_primary() {
            self.matches.tell_if_overdue(context);
        }
    }

    /// Only the founder that stands first does, until it is known who leads.
    fn fetch_template_early(&mut self, context: &mut Context<'_>) {
        let is_undecided = self.group.epoch() <= Epoch(1) && self.group.last_index() == LogIndex(0);
        match is_undecided {
            true => (self.matches.filler).ask_early(self.group.life(), context),
            false => self.matches.filler.on_election(&self.group),
        }
    }

    /// Logs the template's steps, once they have come and the world is known to lack them.
    pub(super) fn log_template(&mut self, context: &mut Context<'_>) {
        if self.matches.filler.has_steps()
            && self.matches.awaits_template
            && !self.delivery.progress().is_published
            && (self.is_serving() || self.beginner.is_first(&self.group))
        {
            self.matches.filler.log(&mut self.group, context);
        }
    }

    /// The time counts only while this copy leads and serves, so an outage costs no match its players.
    fn expire(&mut self, after: Duration, context: &mut Context<'_>) {
        let progress = self.delivery.progress();
        let has_just_opened = progress.is_published && self.matches.filler.finish();
        let has_players = !progress.processes.is_empty() || progress.has_departures;
        if after.is_zero() || has_just_opened || has_players {
            self.matches.empty_since = None;
        }
        if after.is_zero() || has_players {
            return;
        }
        // One that cannot be filled goes too, once no request can still be waiting for it. One that a restore is to fill stays.
        let is_unfilled = self.is_serving() && !progress.is_published;
        if is_unfilled && !self.matches.awaits_template {
            return self.matches.empty_since = None;
        }
        let grace = context.tuning().request_timeout * u32::from(is_unfilled);
        let since = *self.matches.empty_since.get_or_insert(context.now());
        // No player could come during a freeze, and a copy that has gone may have had no time to tell of a request.
        let (peers, thawed_at) = (&context.host.peers, context.host.freezes.thawed_at());
        let losses = self.group.copies().filter_map(|it| peers.down_since(it));
        let since = losses.fold(since.max(thawed_at), Moment::max);
        self.matches.empty_since = Some(since);
        if !context.has_come(since + after + grace) {
            return;
        }
        self.wake(context);
        let is_busy = !self.is_serving() || self.has_work_pending();
        // Its timers' messages must not make it count again.
        if !is_busy || is_overdue(context.host.directory.tables(), context.world) {
            self.matches.due_at = Some(since + after + grace);
        }
        if is_busy {
            return;
        }
        // An entry that has yet to run may bring a player.
        let has_run_all =
            self.delivery.progress().index == self.group.last_index() && !self.intake.has_inputs();
        // Like any world, it ends only once it is ready. Until then it can be entered again.
        if !self.finisher.is_asked() {
            (self.finisher).on_asked(context.config().node, false, &self.group, context);
            context.again();
        } else if self.finisher.is_ready() && self.debt() == Debt::None && has_run_all {
            reached("node: an empty match expires");
            self.finisher.end(&mut self.group);
            context.wake_after(context.tuning().entry_gap);
        }
    }

    /// Whether the world has begun something that it must finish before it sleeps or expires.
    pub(super) fn has_work_pending(&self) -> bool {
        let progress = self.delivery.progress();
        // A held outbox and failed outcomes can wait on disk, but would be lost with a match. A fork's was never to leave.
        let outside = &progress.outside;
        let has_outbox = progress.has_outbox()
            || self.matches.is_match() && !outside.outbox.is_settled() && !outside.is_fork();
        progress.upgrade.is_some() || has_outbox || self.courier.owes_receipts()
    }
}
