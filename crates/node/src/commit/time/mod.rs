//! A world's time, and the ticks that the primary logs as it passes.
//!
//! Two things are measured, and neither is read from a calendar. The [`WorldClock`](crate::host::clock::WorldClock) gives each entry
//! its time, which is what reducers and timers see. [`ReceiptAges`] counts only the time in which
//! the world has served, which is what decides when a receipt may be dropped.

mod receipts;

use std::time::Duration;

use reprise_actor::{Progress, Report};
use reprise_directory as directory;
use reprise_replication::Group;
use reprise_types::input::{Batch, Input};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Position, Timestamp, WorldId};

use self::receipts::{ReceiptAges, Standing};
use super::delivery::Delivery;
use crate::host::context::Context;

/// The world's clock can step forward, so a distant timer is looked at again this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

/// Every copy has one, so that a new primary carries on from where the old one was.
#[derive(Default)]
pub(crate) struct Ticker {
    ages: ReceiptAges,
}

impl Ticker {
    /// Takes what the executor has done. It is called only while the world has a primary.
    pub(crate) fn follow(&mut self, progress: &Progress, group: &Group, context: &mut Context<'_>) {
        let now = context.now();
        let is_new_world = progress.position == Position(0) && progress.index >= group.commit();
        if !group.is_primary() {
            context.world_clock().follow(progress.time.get(), now);
            if context.world_clock().is_stale() {
                let calendars = context.calendars_for_the_clock();
                context.world_clock().compare(calendars, now);
            }
        } else if is_new_world {
            match time_of_first_input(group, progress.index) {
                Some(time) if !planted("start-a-clock-again") => {
                    context.world_clock().raise(time, now);
                }
                _ => start_clock(context),
            }
        } else {
            context.world_clock().raise(progress.time.get(), now);
        }
    }

    /// Counts the time since the last sample as service, if a retry could be answered now.
    pub(crate) fn age_receipts(
        &mut self,
        takes_calls: bool,
        progress: &Progress,
        group: &Group,
        context: &mut Context<'_>,
    ) {
        if progress.next_expiry.is_none() || !context.has_come(self.ages.next_sample_at()) {
            return;
        }
        let may_serve = takes_calls && context.reaches_majority() && !progress.checks.is_disputed;
        let is_closed =
            directory::testers(context.host.directory.tables(), context.world).is_some();
        let standing = match group.is_primary() {
            _ if !may_serve => Standing::Refusing,
            _ if is_closed => Standing::Closed,
            true => Standing::Primary(group.last_index()),
            false => Standing::Replica,
        };
        let lifetime = context.tuning().receipt_lifetime;
        (self.ages).sample(progress, standing, lifetime, context.now());
        context.has_come(self.ages.next_sample_at());
    }

    /// The mark of service that the primary should log, if one is due.
    pub(crate) fn mark(&self, progress: &Progress) -> Option<Input> {
        self.ages.mark(progress)
    }

    /// The tick that the primary should log, if one has been due for as long as `slack`.
    pub(crate) fn due(
        &self,
        progress: &Progress,
        slack: Duration,
        context: &mut Context<'_>,
    ) -> Option<Input> {
        let is_timer_due = progress
            .next_timer
            .is_some_and(|due| has_come(due + slack, context));
        if planted("expire-by-calendar") {
            let time = context.world_time();
            let is_due = is_timer_due || progress.next_expiry.is_some_and(|it| it <= time);
            return is_due.then_some(Input::TickExpiring(time));
        }
        (is_timer_due || self.ages.want_tick(progress))
            .then(|| Input::TickExpiring(self.ages.cutoff(progress)))
    }
}

/// A world that has run no input may have one in its log, from before a restart. It then has a time of its own.
fn time_of_first_input(group: &Group, after: LogIndex) -> Option<Timestamp> {
    let (log, last) = (group.log(), group.log().last().index);
    let entries = log.between(after.clamp(log.base().index, last), last, usize::MAX);
    let mut batches = entries.filter_map(|it| Batch::from_entry(&it.data).ok());
    Some(batches.find(|it| !it.inputs.is_empty())?.time)
}

/// A new world has no time of its own to go by, and one slow calendar must not decide where it begins.
pub(crate) fn start_clock(context: &mut Context<'_>) {
    if let Some(start) = context.calendars().start() {
        let now = context.now();
        context.world_clock().raise(start, now);
    }
}

/// Whether a primary must log nothing as yet, because the world's time is in doubt. Its entries could have only the
/// time from before a restart, or one that may be wrong for good.
pub(crate) fn awaits_calendars(delivery: &Delivery, context: &mut Context<'_>) -> bool {
    awaits_settled_calendars(delivery, context) || awaits_slow_calendar(delivery, context)
}

/// Whether a calendar that may be the only right one holds back the step of a stale clock.
fn awaits_slow_calendar(delivery: &Delivery, context: &mut Context<'_>) -> bool {
    let (progress, now) = (delivery.progress(), context.now());
    // A new world begins at the median.
    if !context.world_clock().is_stale() || progress.position == Position(0) {
        return false;
    }
    let calendars = context.calendars_for_the_clock();
    let clock = context.world_clock();
    clock.raise(progress.time.get(), now);
    clock.read(calendars, now);
    let must_wait = clock.awaits_step(calendars, now);
    if !std::mem::replace(&mut clock.has_reported_wait, must_wait) && must_wait {
        reached("node: a world waits for a slow calendar");
        let world = context.world;
        context.report(Report::ClocksDisagree { world });
    }
    must_wait
}

/// Whether the calendars tell of an outage, and none has settled. A new world also waits for a majority of them.
fn awaits_settled_calendars(delivery: &Delivery, context: &mut Context<'_>) -> bool {
    let (progress, now) = (delivery.progress(), context.now());
    if progress.position == Position(0) && context.calendars().start().is_none() {
        return true;
    }
    let read = |peer| context.host.peers.vetted_calendar(peer, now);
    let mut others = context.other_voters().filter_map(read);
    if context.host.calendar.is_settled() && others.all(|it| it.is_settled) {
        return false;
    }
    // A copy without a state is at position 0 too, however old its world is.
    let time = match delivery.is_running() {
        true => last_known_time(progress, context),
        false => context.world_clock().unsteered(now),
    };
    let must_wait = context.calendars().is_too_soon_to_step(time);
    if must_wait {
        reached("node: a world waits for the calendars to settle");
    }
    must_wait
}

pub(crate) fn last_known_time(progress: &Progress, context: &Context<'_>) -> Timestamp {
    // A new world is as old as the directory's entry that made it.
    let time = match progress.position {
        Position(0) if context.world != WorldId::DIRECTORY => {
            context.host.directory_clock.unsteered(context.now())
        }
        _ => context.unsteered_time(),
    };
    progress.time.get().max(time)
}

/// Whether the world's time has reached `due`. If not, the copy is woken to look again.
pub(crate) fn has_come(due: Timestamp, context: &mut Context<'_>) -> bool {
    let wait = due.since(context.world_time()).min(LONGEST_SLEEP);
    context.has_come(context.now() + wait)
}
