//! How many calls a gateway lets in when its world has more work than time.
//!
//! The sign of overload is the [`Lag`] of entries after they are committed.
//! That leaves out elections, the network and the disks, whose delays refusing
//! calls would not cure. Only a wait that stays long counts, since a burst drains by itself. The calls that a
//! stall of the log has saved up may take longer to drain, so they are given longer.
//!
//! The gateway then keeps as many calls in flight as it has lately seen answered in the time that
//! one should take (Little's law). The world stays busy, and its queue stays short.

use std::time::Duration;

use reprise_actor::{Response, Tuning};
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::lag::Lag;
use crate::limits::{MAX_STALL_DRAIN, PROMPT_DIVISOR, STALL_DRAIN_FACTOR};

#[derive(Default)]
pub(super) struct Admission {
    /// When the latest entries were committed, and how long that was after those before.
    committed: (Moment, Duration),
    /// Until when a long wait is put down to a stall of the log.
    excused_until: Moment,
    /// While calls are being limited, when that ends unless there is more cause for it.
    limited_until: Option<Moment>,
    /// Until when it is so full that newcomers must wait, since even a sender with no call in flight was refused.
    full_until: Moment,
    period: Period,
    /// How many calls would keep the world just busy enough.
    window: usize,
}

/// The answers since some moment.
#[derive(Default)]
struct Period {
    began_at: Moment,
    answers: u32,
    /// What their calls spent on the way to being committed, in all.
    transit: Duration,
}

impl Admission {
    pub(super) fn is_full(&self, now: Moment) -> bool {
        now < self.full_until
    }

    pub(super) fn is_limiting(&self) -> bool {
        self.limited_until.is_some()
    }

    /// Entries have reached this gateway, and their wait is the latest of `lag`.
    pub(super) fn on_advance(&mut self, lag: &Lag, tuning: &Tuning, now: Moment) {
        let since = now - lag.wait();
        if since > self.committed.0 {
            self.committed = (since, since.since(self.committed.0));
        }
        if lag.calls_for(Response::LimitCalls, self.excused_until, tuning) {
            self.limited_until = Some(now + timeout(tuning));
        }
        self.limited_until.take_if(|until| *until <= now);
        self.measure(tuning, now);
    }

    /// A call that the latest entries answer was admitted this long ago.
    pub(super) fn on_answer(&mut self, lag: &Lag, age: Duration) {
        self.period.answers += 1;
        let transit = age.saturating_sub(lag.wait());
        self.period.transit += transit;

        // Nothing was committed while this call was on its way, which no caller can bring about in a busy world.
        let (committed_at, gap) = self.committed;
        let excuse = (gap.min(transit) * STALL_DRAIN_FACTOR).min(MAX_STALL_DRAIN);
        if (lag.late_since(Response::LimitCalls)).is_none_or(|it| it >= committed_at) {
            self.excused_until = self.excused_until.max(committed_at + excuse);
        }
    }

    /// Whether to admit a call whose sender has `own` of those that are in flight.
    ///
    /// The fewer a sender has, the further past the window it may go: up to twice. So those who
    /// send most are refused first, and a flood takes nothing from a player who acts now and then.
    pub(super) fn admits(
        &mut self,
        lag: &Lag,
        (in_flight, own): (usize, usize),
        tuning: &Tuning,
        now: Moment,
    ) -> bool {
        self.limited_until.take_if(|until| *until <= now);
        let window = self.window.max(tuning.least_window);
        if !self.is_limiting() || in_flight < window + window / (own + 1) {
            return true;
        }
        reached("node: an overloaded gateway refuses a call");
        // Limiting keeps the wait near its target. Far below that, it is not the world that holds calls up.
        if lag.wait() > tuning.queue_delay / PROMPT_DIVISOR {
            self.limited_until = Some(now + timeout(tuning));
            if own == 0 {
                self.full_until = now + timeout(tuning);
            }
        }
        false
    }

    fn measure(&mut self, tuning: &Tuning, now: Moment) {
        let Period {
            began_at,
            answers,
            transit,
        } = self.period;
        let length = now.since(began_at);
        if length >= tuning.queue_delay {
            let window = (tuning.queue_delay * answers + transit).as_micros() / length.as_micros();
            self.window = self.window.midpoint(window as usize);
            self.period = Period {
                began_at: now,
                ..Period::default()
            };
        }
    }
}

fn timeout(tuning: &Tuning) -> Duration {
    tuning.patience_for(Response::LimitCalls)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    const CALLS_PER_STEP: usize = 100;

    /// A world that runs 100 calls a millisecond, once they have been committed.
    struct Model {
        admission: Admission,
        lag: Lag,
        tuning: Tuning,
        now: Moment,
        transit: Duration,
        /// No call is committed before this.
        stalled_until: Moment,
        /// Who sent each call, and when.
        queue: VecDeque<(usize, Moment)>,
        own: Vec<usize>,
        refused: Vec<usize>,
        answered: usize,
    }

    impl Model {
        fn new(transit_ms: u64) -> Self {
            Self {
                admission: Admission::default(),
                lag: Lag::default(),
                tuning: Tuning::default(),
                now: Moment(0),
                transit: Duration::from_millis(transit_ms),
                stalled_until: Moment(0),
                queue: VecDeque::new(),
                own: vec![0; 100_000],
                refused: vec![0; 100_000],
                answered: 0,
            }
        }

        fn send(&mut self, sender: usize) {
            let (in_flight, own) = (self.queue.len(), self.own[sender]);
            if self
                .admission
                .admits(&self.lag, (in_flight, own), &self.tuning, self.now)
            {
                self.queue.push_back((sender, self.now));
                self.own[sender] += 1;
            } else {
                self.refused[sender] += 1;
            }
        }

        fn work(&mut self) {
            self.now = self.now + STEP;
            for _ in 0..CALLS_PER_STEP {
                let commit = |at: Moment| self.stalled_until.max(at + self.transit);
                let is_committed = |call: &mut (_, Moment)| commit(call.1) <= self.now;
                if let Some((sender, at)) = self.queue.pop_front_if(is_committed) {
                    let (lag, tuning, now) = (&mut self.lag, &self.tuning, self.now);
                    lag.add(now.since(commit(at)), Duration::ZERO, tuning, now);
                    self.admission.on_advance(lag, tuning, now);
                    self.admission.on_answer(lag, now.since(at));
                    self.own[sender] -= 1;
                    self.answered += 1;
                }
            }
        }

        /// Each millisecond, so many calls from one sender after another, and so many from sender 0.
        fn play(&mut self, steps: usize, spread: usize, flood: usize) {
            for step in 0..steps {
                (0..flood).for_each(|_| self.send(0));
                (0..spread).for_each(|it| self.send(1 + (step * spread + it) % 99_999));
                self.work();
            }
        }

        fn refusals(&self) -> usize {
            self.refused.iter().sum()
        }
    }

    #[test]
    fn twice_too_much_keeps_the_world_busy_and_its_queue_short_however_far_away_the_disks_are() {
        for transit_ms in [5, 200] {
            let mut model = Model::new(transit_ms);
            model.play(3000, 200, 0);
            model.answered = 0;
            model.play(3000, 200, 0);

            assert_eq!(model.answered, 3000 * CALLS_PER_STEP);
            assert!(model.admission.is_full(model.now));
            let longest = model.transit + 3 * model.tuning.queue_delay;
            assert!(model.lag.wait() < longest);

            model.play(2000, 50, 0);
            assert!(!model.admission.is_limiting());
        }
    }

    #[test]
    fn a_flood_is_refused_and_the_other_senders_are_not() {
        let mut model = Model::new(5);
        model.play(4000, 20, 200);
        model.refused.fill(0);
        model.play(2000, 20, 200);

        assert!(model.refused[0] > 0);
        assert_eq!(model.refusals(), model.refused[0]);
        assert!(!model.admission.is_full(model.now), "newcomers must wait");
    }

    #[test]
    fn refusals_do_not_keep_a_prompt_world_limited() {
        let mut model = Model::new(5);
        model.play(3000, 200, 0);
        assert!(model.admission.is_limiting());

        // Thousands of calls stay in flight for some other reason, while entries come at once.
        let (admission, tuning) = (&mut model.admission, &model.tuning);
        let admitted = (1..=20).map(|tenth| {
            let now = model.now + STEP * 100 * tenth;
            model.lag.add(Duration::ZERO, Duration::ZERO, tuning, now);
            admission.on_advance(&model.lag, tuning, now);
            admission.admits(&model.lag, (30_000, 0), tuning, now)
        });
        assert_eq!(Vec::from_iter(admitted)[10..], [true; 10]);
    }

    #[test]
    fn the_queue_that_a_pause_leaves_causes_no_refusal() {
        let mut model = Model::new(5);
        model.play(1000, 30, 0);
        for sender in 0..15_000 {
            model.now = model.now + STEP / 30;
            model.send(sender);
        }
        model.play(2000, 30, 0);

        assert_eq!(model.refusals(), 0);
    }

    /// 30,000 calls a second are 30 of these 100 at 10 µs each, and 37 at 12.3 µs.
    #[test]
    fn the_queue_that_a_stall_of_the_disks_leaves_causes_no_refusal() {
        let mut model = Model::new(5);
        model.play(1000, 37, 0);
        model.stalled_until = model.now + STEP * 2000;
        model.play(2000, 37, 0);
        assert_eq!(model.refusals(), 0);

        model.play(3000, 37, 0);
        assert!(model.lag.wait() < model.tuning.queue_delay);
        assert!(model.refusals() == 0, "calls were refused after the stall");
    }

    /// Each burst drains just as what a stall leaves does.
    #[test]
    fn a_flood_that_comes_in_bursts_does_not_keep_the_world_late() {
        let mut model = Model::new(5);
        model.play(1000, 20, 0);
        for step in 0..10_000 {
            if model.own[0] == 0 && model.lag.wait() <= model.tuning.queue_delay {
                (0..90_000).for_each(|_| model.send(0));
            }
            (0..20).for_each(|it| model.send(1 + (step * 20 + it) % 99_999));
            model.work();
            let wait = model.lag.wait();
            assert!(
                step < 3000 || wait < 3 * model.tuning.queue_delay,
                "{wait:?}"
            );
        }
        assert!(model.refused[0] > 0);
    }

    #[test]
    fn a_closed_loop_that_keeps_the_world_busy_causes_no_refusal() {
        let mut model = Model::new(5);
        for _ in 0..3000 {
            for sender in 0..64 {
                (model.own[sender]..40).for_each(|_| model.send(sender));
            }
            model.work();
        }
        assert_eq!(model.refusals(), 0);
    }
}
