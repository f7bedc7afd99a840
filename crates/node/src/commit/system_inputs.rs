//! What a copy has logged on the world's own behalf: its revision, quota, timers, the loss of a node,
//! upgrades and hash checks.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::Progress;
use reprise_limits::Retry;
use reprise_replication::Group;
use reprise_types::input::{Check, Input};
use reprise_types::probe::reached;
use reprise_types::{BootId, Epoch, LogIndex, Moment, NodeId, Position, WorldId};

use super::company::Company;
use super::delivery::Delivery;
use super::intake::{Intake, stamp};
use super::prompt_rounds::PromptRounds;
use super::receipt_limit;
use super::revisions::Reviser;
use super::ticks::Ticks;
use super::time::Ticker;
use super::upgrades::Upgrade;
use crate::commit::cap::Capper;
use crate::host::context::Context;
use crate::peers::message::Message;

#[derive(Default)]
pub(crate) struct SystemInputs {
    /// The primary's last system inputs. Until they have run, what the executor says is stale.
    logged: (Epoch, LogIndex),
    reign_began: Moment,
    rounds: Retry,
    /// Where the world was when this copy last asked for a round.
    round_at: Option<Position>,
    /// The epoch in which it did so. A new primary cannot tell how long a change has waited, so its first round does not.
    round_epoch: Epoch,
    /// When the primary first saw a change that no round covers, while rounds wait for company.
    changed_at: Option<Moment>,
    prompt_rounds: PromptRounds,
    /// The round that was last attested, and when to do so again if that is not seen in the log.
    attested: (LogIndex, Moment),
    upgrade: Option<Upgrade>,
    reviser: Reviser,
    capper: Capper,
    ticker: Ticker,
    /// Those of the epoch in `logged`.
    ticks: Option<Ticks>,
}

impl SystemInputs {
    pub(crate) fn propose(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        if !delivery.is_running() || group.primary().is_none() {
            return;
        }
        let progress = delivery.progress();
        self.ticker.follow(progress, group, context);
        let is_prompt = (self.prompt_rounds).is_due(group, progress, intake.has_inputs(), context);
        let is_due = is_prompt || self.is_round_due(group, progress, &mut intake.company, context);
        let round = is_due.then_some(Check::Round);
        let mut checks = Vec::from_iter(round);
        // Every node replays the directory, and its log must not grow with each of them.
        if context.world != WorldId::DIRECTORY || context.votes() {
            let prompt = self.prompt_rounds.attestations(progress, group.commit());
            checks.extend(self.attestation(progress, &prompt, group, context));
            checks.extend(prompt);
        }
        intake.add(Vec::new(), checks);

        if group.is_primary() && !progress.checks.is_disputed {
            self.lead(group, delivery, intake, context);
        }
        self.ticks.take_if(|_| !group.is_primary());
        Upgrade::advance(&mut self.upgrade, progress, (group, intake), context);
    }

    /// `takes_calls` says whether this copy's own gateways would let a retry through.
    pub(crate) fn age_receipts(
        &mut self,
        takes_calls: bool,
        group: &Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        if delivery.is_running() && group.primary().is_some() {
            (self.ticker).age_receipts(takes_calls, delivery.progress(), group, context);
        }
    }

    /// Whether nothing is to be logged, or timed afresh, for what the executor has done between two reports.
    pub(crate) fn can_wait(&self, group: &Group, progress: &Progress, earlier: &Progress) -> bool {
        let timers = |it: &Progress| (it.next_timer, it.next_background, it.timer_slack);
        let checks = &progress.checks;
        // A change that no round covers has already set the alarm for the next.
        let can_primary_wait = || {
            checks.checked < Some(earlier.position)
                && earlier.index >= self.logged.1
                && self.ticks.as_ref().is_some_and(Ticks::have_all_run)
                && timers(progress) == timers(earlier)
                && Arc::ptr_eq(&progress.outside, &earlier.outside)
                && !checks.is_invalidation_owed
        };
        checks.checked.is_some()
            && (checks.checked, progress.next_expiry)
                == (earlier.checks.checked, earlier.next_expiry)
            && (checks.owed.as_ref()).is_none_or(|it| it.round == self.attested.0)
            && checks.urgent.is_empty()
            && (!group.is_primary() || can_primary_wait())
    }

    /// Sets the world's clock by a report that is followed by no turn.
    pub(crate) fn follow(&mut self, group: &Group, progress: &Progress, context: &mut Context<'_>) {
        self.ticker.follow(progress, group, context);
    }

    pub(crate) fn on_executed(&mut self, progress: &Progress, now: Moment) {
        if let Some(ticks) = &mut self.ticks {
            ticks.on_executed(progress, now);
        }
    }

    /// Whether the thread, or most of the voters, are behind with what has been logged, and whether any voter is.
    pub(crate) fn set_behind(&mut self, is_behind: bool, has_laggard: bool, now: Moment) {
        if let Some(ticks) = &mut self.ticks {
            ticks.set_behind(is_behind, has_laggard, now);
        }
    }

    /// A gateway's changes have been queueing. A replica passes that on, if the gateway is its own.
    pub(crate) fn on_standing_wait(
        &mut self,
        wait: Duration,
        primary: Option<NodeId>,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        if let Some(ticks) = &mut self.ticks {
            ticks.on_standing_wait(wait, context.now());
            intake.on_standing_wait(wait, context.now());
        } else if let Some(primary) =
            primary.filter(|&it| it != context.config().node && context.votes())
        {
            context.send(primary, Message::StandingWait(wait));
        }
    }

    /// The primary starts a round whenever the world has moved. So does a copy that has only just
    /// got its state, since it cannot take part in a round that began before.
    fn is_round_due(
        &mut self,
        group: &Group,
        progress: &Progress,
        company: &mut Company,
        context: &mut Context<'_>,
    ) -> bool {
        let is_wanted = match progress.checks.checked {
            Some(checked) => group.is_primary() && checked < progress.position,
            None => progress.position > Position(0) && progress.index >= group.commit(),
        };
        // A copy attests no oftener than this. With more rounds, two could pick different ones for ever.
        let least = context.tuning().peer_retry;
        let interval = match context.world {
            // No copy of a new world is made until the directory has had a round.
            WorldId::DIRECTORY => least,
            _ => context.tuning().check_interval.max(least),
        };
        let has_last_run = self.round_epoch == group.epoch()
            && progress.checks.checked >= self.round_at.max(Some(Position(0)));
        let changed_at = self.changed_at.take().unwrap_or(context.now());
        let is_due = match is_wanted && has_last_run && company.is_sought(group, progress, context)
        {
            true => self.is_round_ready_to_ride(changed_at, interval, company, context),
            false => is_wanted && self.rounds.fire(interval, context),
        };
        if is_due {
            (self.round_at, self.round_epoch) = (Some(progress.position), group.epoch());
        }
        is_due
    }

    /// A change is judged no later than if its round had an entry of its own: within the interval, and the wait of
    /// an attestation. The round is due a little before the interval ends, to leave time for its commit.
    fn is_round_ready_to_ride(
        &mut self,
        changed_at: Moment,
        interval: Duration,
        company: &mut Company,
        context: &mut Context<'_>,
    ) -> bool {
        let least = context.tuning().peer_retry;
        let due = changed_at + (interval - least / 2);
        let is_near = context.now() + company.lead_time(interval) >= due;
        let is_ready = (is_near || context.has_come(due)) && self.rounds.fire(least, context);
        match is_ready {
            true => company.on_round(due, changed_at + interval + least),
            false => self.changed_at = Some(changed_at),
        }
        is_ready
    }

    fn attestation(
        &mut self,
        progress: &Progress,
        prompt: &[Check],
        group: &Group,
        context: &mut Context<'_>,
    ) -> Option<Check> {
        let owed = progress.checks.owed.as_ref()?;
        // A copy that is replaying passes many rounds, and only its latest matters.
        let is_new = owed.round != self.attested.0;
        // The last one may be among the entries that a standby replica has left for later, or wait for company.
        let may_be_logged = context.shard.activity.is_batching()
            && context.world != WorldId::DIRECTORY
            && !progress.checks.is_disputed;
        let retry = context.tuning().input_retry * if may_be_logged { 3 } else { 1 };
        let wait = if is_new {
            context.tuning().peer_retry
        } else {
            retry
        };
        let is_awaited =
            is_new && context.world == WorldId::DIRECTORY && progress.index >= group.commit();
        if !is_awaited && !context.has_come(self.attested.1 + wait) {
            return None;
        }
        self.attested = (owed.round, context.now());
        context.wake_after(retry);
        Some(Check::Attest(owed.clone())).filter(|it| !prompt.contains(it))
    }

    fn lead(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        let progress = delivery.progress();
        if self.logged.0 != group.epoch() {
            self.logged = (group.epoch(), group.last_index());
            self.reign_began = context.now();
            self.ticks = None;
        }
        if progress.index < self.logged.1 {
            return;
        }

        let mut inputs = Vec::from_iter(self.reviser.advance(progress.revision, context));
        inputs.extend(self.capper.review(progress, context));
        inputs.extend(receipt_limit::review(progress, context));
        let quota_bytes = context.tuning().quota_bytes;
        if progress.default_quota_bytes != Some(quota_bytes) && context.world != WorldId::DIRECTORY
        {
            inputs.push(Input::DefaultQuota(quota_bytes));
        }
        inputs.extend(self.ticker.mark(progress));
        // The copy that was wrong may not live to say so itself.
        inputs.extend(
            progress
                .checks
                .is_invalidation_owed
                .then_some(Input::InvalidateViews),
        );
        for &(node, boot, _) in &progress.processes {
            // A node may have dropped its copy while there was no primary to tell of its players.
            let has_left = !group.copies().any(|it| it == node)
                && context.has_come(self.reign_began + context.tuning().node_lost);
            if has_left || is_lost(node, boot, self.reign_began, context) {
                reached("node: a lost node's players are detached");
                inputs.push(Input::NodeLost { node, boot });
            }
        }
        if !inputs.is_empty() && group.propose(stamp(inputs, Vec::new(), context)) {
            self.logged.1 = group.last_index();
        }

        let ticks = self.ticks.get_or_insert_with(|| Ticks::new(context.now()));
        ticks.propose(group, &self.ticker, delivery, intake, context);
    }
}

fn is_lost(node: NodeId, boot: BootId, reign_began: Moment, context: &mut Context<'_>) -> bool {
    match context.host.peers.down_since(node) {
        // A read copy may not have called a new voter yet.
        Some(_) if !context.host.peers.has_link(node) => {
            context.has_come(reign_began + context.tuning().node_lost)
        }
        Some(since) => context.has_come(since + context.tuning().node_lost),
        None => context.host.peers.boot(node) != Some(boot),
    }
}
