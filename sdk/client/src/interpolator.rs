//! The last few values of one moving thing, so that it can be drawn between two of them.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::Timestamp;

use crate::limits::INTERPOLATED_VALUES;

/// Give it each value with [`Clock::updated_at`](crate::Clock::updated_at), and ask it for
/// [`Clock::render_time`](crate::Clock::render_time).
#[derive(Clone, Debug)]
pub struct Interpolator<T> {
    max_step: Duration,
    /// Oldest first.
    values: VecDeque<(Timestamp, T)>,
}

/// Where a thing is: `fraction` of the way between two values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Blend<'a, T> {
    /// The earlier value.
    pub from: &'a T,
    /// The later one. Before the first value and after the last, it is the same.
    pub to: &'a T,
    /// From 0 to 1.
    pub fraction: f32,
}

impl<T> Interpolator<T> {
    /// A move takes `max_step` at most. After a longer gap, the thing is taken to have stood still until then.
    pub fn new(max_step: Duration) -> Self {
        let values = VecDeque::new();
        Self { max_step, values }
    }

    /// Adds a value, in place of any that are not earlier.
    pub fn push(&mut self, time: Timestamp, value: T) {
        while self.values.pop_back_if(|it| it.0 >= time).is_some() {}
        if self.values.len() == INTERPOLATED_VALUES {
            self.values.pop_front();
        }
        self.values.push_back((time, value));
    }

    /// There is no answer until it has a value. It never guesses beyond the last.
    pub fn at(&self, time: Timestamp) -> Option<Blend<'_, T>> {
        let next = self.values.partition_point(|it| it.0 <= time);
        let (start, from) = self.values.get(next.saturating_sub(1))?;
        let (end, to) = self.values.get(next).or(self.values.back())?;
        let (step, left) = (end.since(*start).min(self.max_step), end.since(time));
        let fraction = match left < step {
            true => 1.0 - left.div_duration_f32(step),
            false => 0.0,
        };
        Some(Blend { from, to, fraction })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(trail: &Interpolator<f32>, time: i64) -> f32 {
        let Blend { from, to, fraction } = trail.at(Timestamp(time)).unwrap();
        (from + (to - from) * fraction).round()
    }

    #[test]
    fn it_blends_between_values_and_a_thing_that_has_stood_still_starts_late() {
        let mut trail = Interpolator::new(Duration::from_micros(100));
        assert_eq!(trail.at(Timestamp(0)), None);
        for (time, value) in [(100, 0.0), (150, 99.0), (150, 10.0), (1000, 20.0)] {
            trail.push(Timestamp(time), value);
        }
        let places = [0, 125, 150, 900, 950, 5000].map(|time| place(&trail, time));
        assert_eq!(places, [0.0, 5.0, 10.0, 10.0, 15.0, 20.0]);

        (2000..2100).for_each(|time| trail.push(Timestamp(time), time as f32));
        assert_eq!(place(&trail, 0), 2068.0);
    }
}
