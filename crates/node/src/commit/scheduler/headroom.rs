//! How much of the thread a backlog of timers can have without filling a later stage.
//!
//! A timer may cost the view actor or the gateways many times what it costs the thread, and its timing does not
//! show that. So the share starts small, grows while no gateway reports a standing queue, and is cut when one does.

use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{HEADROOM_GROWTH, HEADROOM_MEMORY, MAX_SCHEDULED_LAG, TIMER_SHARE_PERIOD};

pub(crate) struct Headroom {
    first: f64,
    least: f64,
    share: f64,
    period_began_at: Moment,
    /// What these timers have taken in this period.
    taken: Duration,
    /// The share is not cut again, and does not grow, until the last cut has had time to work.
    settling_until: Moment,
}

impl Headroom {
    pub(crate) fn new(first: f64, least: f64, now: Moment) -> Self {
        Self {
            first,
            least,
            share: first,
            period_began_at: now,
            taken: Duration::ZERO,
            settling_until: now,
        }
    }

    /// Timers that begin after a long rest may cost anything.
    pub(crate) fn share(&self, now: Moment) -> f64 {
        match now < self.period_began_at + HEADROOM_MEMORY {
            true => self.share,
            false => self.first,
        }
    }

    /// These timers have run for so long. Only a share that is being used is shown to be safe.
    pub(crate) fn on_ran(&mut self, time: Duration, now: Moment) {
        (self.share, self.taken) = (self.share(now), self.taken + time);
        let period = now.since(self.period_began_at);
        if period >= TIMER_SHARE_PERIOD {
            let used = std::mem::take(&mut self.taken).div_duration_f64(period);
            if now >= self.settling_until && used > self.share / 2.0 {
                self.share = (self.share * HEADROOM_GROWTH).min(1.0);
            }
            self.period_began_at = now;
        }
    }

    /// Changes have stood in a queue for this much longer than one tick explains. The longer, the deeper the cut.
    pub(crate) fn on_standing_wait(&mut self, wait: Duration, now: Moment) {
        if wait > MAX_SCHEDULED_LAG && now >= self.settling_until {
            let kept = MAX_SCHEDULED_LAG.div_duration_f64(wait).clamp(0.25, 0.75);
            self.share = self.least.max(self.share * kept);
            self.settling_until = now + TIMER_SHARE_PERIOD;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{LEAST_BACKGROUND_HEADROOM, LEAST_BACKGROUND_SHARE};

    /// Endless work costs a later stage `factor` times what it costs the thread, and players take half of that
    /// stage. Returns how much of the stage the work gets, and the p99 of the wait there.
    fn beside_players(factor: f64) -> (f64, Duration) {
        const STEP: Duration = Duration::from_millis(1);
        let mut headroom =
            Headroom::new(LEAST_BACKGROUND_SHARE, LEAST_BACKGROUND_HEADROOM, Moment(0));
        let (mut waits, mut got) = (vec![Duration::ZERO; 20], Duration::ZERO);
        for step in 1..=60_000 {
            let now = Moment(0) + STEP * step;
            let ran = STEP.mul_f64(headroom.share(now));
            headroom.on_ran(ran, now);
            got += ran.mul_f64(factor);
            waits.push((waits[waits.len() - 1] + ran.mul_f64(factor)).saturating_sub(STEP / 2));
            if step % 20 == 0 {
                headroom.on_standing_wait(*waits.iter().rev().take(20).min().unwrap(), now);
            }
        }
        waits.sort();
        (got.as_secs_f64() / 60.0, waits[waits.len() * 99 / 100])
    }

    #[test]
    fn work_gets_most_of_what_players_leave_of_the_fullest_stage_and_keeps_them_prompt() {
        for factor in [1.0, 5.0, 20.0] {
            let (got, p99) = beside_players(factor);
            assert!(
                got > 0.3 && p99 < Duration::from_millis(15),
                "{factor}: {got}, {p99:?}"
            );
        }
    }
}
