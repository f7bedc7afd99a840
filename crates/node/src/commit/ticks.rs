//! Joins the timers' shares of the thread to the log: the primary logs a tick when one is due and can
//! be paid for, and the executor's timing of it finds its way back.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Progress;
use reprise_replication::Group;
use reprise_types::input::Input;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, Timestamp};

use super::delivery::Delivery;
use super::intake::{Intake, stamp};
use super::time::{Ticker, has_come};
use crate::commit::scheduler::{Headroom, TimerShare, time_taken};
use crate::host::context::Context;
use crate::limits::{
    LEAST_BACKGROUND_HEADROOM, LEAST_BACKGROUND_SHARE, LEAST_TIMER_HEADROOM, LEAST_TIMER_SHARE,
    TICK_GAP,
};

/// One primary's ticks. The next starts afresh.
pub(crate) struct Ticks {
    ordinary: Kind,
    background: Kind,
}

struct Kind {
    share: TimerShare,
    headroom: Headroom,
    logged_at: Moment,
    /// Each tick that has not yet run is the first input of its entry, which has about this time.
    logged: VecDeque<(LogIndex, Timestamp)>,
}

impl Ticks {
    pub(crate) fn new(now: Moment) -> Self {
        let kind = |least_share, least_headroom| Kind {
            share: TimerShare::new(least_share, now),
            headroom: Headroom::new(least_share, least_headroom, now),
            logged_at: Moment::default(),
            logged: VecDeque::new(),
        };
        Self {
            ordinary: kind(LEAST_TIMER_SHARE, LEAST_TIMER_HEADROOM),
            background: kind(LEAST_BACKGROUND_SHARE, LEAST_BACKGROUND_HEADROOM),
        }
    }

    pub(crate) fn propose(
        &mut self,
        group: &mut Group,
        ticker: &Ticker,
        delivery: &Delivery,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        let progress = delivery.progress();
        // Ordinary timers that keep up are part of the game, and are never put off for the watchers' sake.
        self.ordinary.share.ceiling = match self.ordinary.share.has_backlog() {
            true => self.ordinary.headroom.share(context.now()),
            false => 1.0,
        };
        self.background.share.ceiling = self.background.headroom.share(context.now());
        let rides = !self.ordinary.share.has_backlog()
            && intake.company.is_sought(group, progress, context);
        let slack = match rides && !intake.has_due_inputs(context) {
            true => progress.timer_slack,
            false => Duration::ZERO,
        };
        if let Some(tick) = ticker.due(progress, slack, context) {
            self.ordinary.propose(context, |context| match rides {
                true => intake.submit_behind(Some(tick.clone()), group, delivery, context),
                false => log_alone(&tick, group, context),
            });
        }
        if (progress.next_background).is_some_and(|due| has_come(due, context)) {
            let log = |context: &mut Context<'_>| log_alone(&Input::BackgroundTick, group, context);
            self.background.propose(context, log);
        }
    }

    pub(crate) fn have_all_run(&self) -> bool {
        self.ordinary.logged.is_empty() && self.background.logged.is_empty()
    }

    /// A laggard gains only by the time that the world leaves unused. But ordinary timers are part of the game, which
    /// one slow voter must not slow.
    pub(crate) fn set_behind(&mut self, is_behind: bool, has_laggard: bool, now: Moment) {
        self.ordinary.share.hold_to_least(is_behind, now);
        (self.background.share).hold_to_least(is_behind || has_laggard, now);
    }

    /// Changes have lately waited at least this long between their commit and a gateway.
    pub(crate) fn on_standing_wait(&mut self, wait: Duration, now: Moment) {
        for kind in [&mut self.ordinary, &mut self.background] {
            kind.headroom
                .on_standing_wait(wait.saturating_sub(kind.share.price()), now);
        }
    }

    /// Calls come before ordinary timers, and both come before background work.
    pub(crate) fn on_executed(&mut self, progress: &Progress, now: Moment) {
        let all: Duration = progress.timings.iter().map(|it| time_taken(it.1)).sum();
        let background = self
            .background
            .settle(progress, progress.next_background, now);
        let ordinary = self.ordinary.settle(progress, progress.next_timer, now);
        (self.background.share).yield_to(all - background, now);
        (self.ordinary.share).yield_to(all - background - ordinary, now);
    }
}

fn log_alone(tick: &Input, group: &mut Group, context: &mut Context<'_>) -> Option<LogIndex> {
    let entry = stamp(vec![tick.clone()], Vec::new(), context);
    group.propose(entry).then(|| group.last_index())
}

impl Kind {
    /// `log` gives the entry that it has put a tick in, if it could.
    fn propose(
        &mut self,
        context: &mut Context<'_>,
        mut log: impl FnMut(&mut Context<'_>) -> Option<LogIndex>,
    ) {
        loop {
            match self.share.wait(context.now()) {
                Some(Duration::ZERO) => {}
                Some(wait) => {
                    reached("node: a tick waits for the timers' share");
                    context.wake_after(wait);
                    return;
                }
                None => return,
            }
            if !self.share.has_backlog() && !context.has_come(self.logged_at + TICK_GAP) {
                return;
            }
            let time = context.world_time();
            let Some(entry) = log(context) else {
                return;
            };
            self.share.admit();
            self.logged_at = context.now();
            self.logged.push_back((entry, time));
        }
    }

    /// Charges the ticks that have run, and returns what they took.
    fn settle(
        &mut self,
        progress: &Progress,
        next_due: Option<Timestamp>,
        now: Moment,
    ) -> Duration {
        let mut total = Duration::ZERO;
        while let Some((entry, time)) = self.logged.pop_front_if(|it| it.0 <= progress.index) {
            let place = (progress.timings).binary_search_by_key(&(entry, 0), |it| it.0);
            let taken = place.map_or(Duration::ZERO, |it| time_taken(progress.timings[it].1));
            (self.share).settle(taken, next_due.is_some_and(|due| due <= time));
            self.headroom.on_ran(taken, now);
            total += taken;
        }
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How much of ten seconds endless ticks get, in tenths.
    fn tenths_got(mut share: TimerShare) -> u32 {
        let (takes, mut ran) = (Duration::from_millis(1), Duration::ZERO);
        for step in 0..10_000 {
            if share.wait(Moment(0) + takes * step) == Some(Duration::ZERO) {
                share.admit();
                share.settle(takes, true);
                ran += takes;
            }
        }
        ran.as_secs_f64().round() as u32
    }

    #[test]
    fn for_one_slow_voter_only_background_timers_yield_and_they_keep_their_tenth() {
        let got = [false, true].map(|has_laggard| {
            let mut ticks = Ticks::new(Moment(0));
            ticks.set_behind(false, has_laggard, Moment(0));
            [ticks.ordinary.share, ticks.background.share].map(tenths_got)
        });
        assert_eq!(got, [[8, 8], [8, 1]]);
    }
}
