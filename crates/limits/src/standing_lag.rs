//! Telling a queue that stands from a burst that drains by itself.

use std::time::Duration;

use reprise_types::Moment;

/// The least wait of each period at one stage. A queue that empties now and then is no sign that its stage is full.
#[derive(Clone, Copy, Debug, Default)]
pub struct StandingLag {
    /// When the present period began, and its least wait so far.
    period: Option<(Moment, Duration)>,
}

impl StandingLag {
    /// Something has come after this wait. Returns the least wait of a period, if one ends with it.
    pub fn add(&mut self, wait: Duration, period: Duration, now: Moment) -> Option<Duration> {
        let (began_at, least) = self.period.unwrap_or((now, wait));
        let (least, has_ended) = (least.min(wait), now >= began_at + period);
        self.period = Some(if has_ended {
            (now, wait)
        } else {
            (began_at, least)
        });
        has_ended.then_some(least)
    }

    /// The queue has been seen empty, so the next wait begins a period.
    pub fn restart(&mut self) {
        self.period = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_period_yields_its_least_wait() {
        let (mut lag, ms) = (StandingLag::default(), Duration::from_millis);
        let waits = (0..).zip([90, 5, 70, 80, 60, 75, 85]);
        let add = |(at, wait)| lag.add(ms(wait), ms(3), Moment(0) + ms(at));

        assert_eq!(Vec::from_iter(waits.filter_map(add)), [ms(5), ms(60)]);
    }
}
