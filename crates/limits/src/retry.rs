//! Repeating something until it has its effect, and no more often than is useful.

use std::time::Duration;

use reprise_types::Moment;

/// No retry that backs off waits longer than this, however many have gone before.
pub const MAX_RETRY_WAIT: Duration = Duration::from_secs(2);

/// Tells the time to a part of an actor, and wakes it.
pub trait Alarm {
    /// The steady clock's reading.
    fn now(&self) -> Moment;

    /// Asks to be woken no later than this.
    fn wake_at(&mut self, moment: Moment);
}

/// When something was last attempted, and how often it has been repeated. At first an attempt is due at once.
///
/// The wait is given each time, since it may depend on how slow things are by then.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retry {
    attempted_at: Option<Moment>,
    repeats: u32,
}

impl Retry {
    /// Whether to make an attempt now, which is then taken as made. Either way, the alarm is set for the next.
    pub fn fire(&mut self, wait: Duration, alarm: &mut impl Alarm) -> bool {
        let now = alarm.now();
        let is_due = self.is_due(wait, now);
        if is_due {
            self.on_attempt(now);
        }
        alarm.wake_at(self.attempted_at.unwrap_or(now) + wait);
        is_due
    }

    /// Whether `wait` has passed since the last attempt.
    pub fn is_due(&self, wait: Duration, now: Moment) -> bool {
        self.attempted_at.is_none_or(|at| now >= at + wait)
    }

    /// A wait that begins as `first` and doubles with each repeat, up to [`MAX_RETRY_WAIT`].
    pub fn backoff(&self, first: Duration) -> Duration {
        MAX_RETRY_WAIT.min(first * (1 << self.repeats.min(8)))
    }

    /// An attempt has been made. Unless it is the first, it is a repeat.
    pub fn on_attempt(&mut self, now: Moment) {
        let is_repeat = self.attempted_at.replace(now).is_some();
        self.repeats = self.repeats.saturating_add(is_repeat.into());
    }

    /// Starts the wait afresh, as after a first attempt or a sign of progress.
    pub fn restart(&mut self, now: Moment) {
        (self.attempted_at, self.repeats) = (Some(now), 0);
    }

    /// Makes an attempt due at once.
    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(250);

    #[derive(Default)]
    struct Actor {
        now: Moment,
        alarm: Option<Moment>,
    }

    impl Alarm for Actor {
        fn now(&self) -> Moment {
            self.now
        }

        fn wake_at(&mut self, moment: Moment) {
            self.alarm = Some(moment);
        }
    }

    #[test]
    fn it_fires_at_once_and_then_after_each_wait_and_always_sets_the_alarm() {
        let (mut retry, mut actor) = (Retry::default(), Actor::default());
        let outcomes = [0, 100, 250, 499, 900].map(|millis| {
            actor.now = Moment(millis * 1000);
            let has_fired = retry.fire(WAIT, &mut actor);
            (has_fired, actor.alarm.take().unwrap().0 / 1000)
        });
        assert_eq!(
            outcomes,
            [
                (true, 250),
                (false, 250),
                (true, 500),
                (false, 500),
                (true, 1150)
            ]
        );

        retry.reset();
        assert!(retry.fire(WAIT, &mut actor));
    }

    #[test]
    fn a_backoff_doubles_up_to_its_bound_until_there_is_progress() {
        let mut retry = Retry::default();
        let waits = [(); 5].map(|()| {
            retry.on_attempt(Moment(0));
            retry.backoff(WAIT).as_millis()
        });
        assert_eq!(waits, [250, 500, 1000, 2000, 2000]);

        retry.restart(Moment(0));
        assert_eq!(retry.backoff(WAIT), WAIT);
        assert!(!retry.is_due(WAIT, Moment(0)));
    }
}
