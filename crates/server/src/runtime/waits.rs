//! Times how long things wait in a queue that is emptied all at once.

use reprise_metrics::Histogram;
use reprise_types::Moment;

use crate::runtime::clock;

/// It is kept under the queue's own lock.
#[derive(Default)]
pub(crate) struct Waits {
    arrivals: Vec<Moment>,
    past: Histogram,
}

impl Waits {
    pub(crate) fn begin(&mut self, now: Moment) {
        self.arrivals.push(now);
    }

    pub(crate) fn end_all(&mut self) {
        if !self.arrivals.is_empty() {
            let now = clock::steady();
            (self.arrivals.drain(..)).for_each(|it| self.past.record(now.since(it)));
        }
    }

    pub(crate) fn add_to(&self, sum: &Histogram) {
        sum.absorb(&self.past);
    }
}

#[cfg(test)]
mod tests {
    use reprise_metrics::{Family, Page};

    use super::*;

    #[test]
    fn each_wait_is_counted_once_and_only_when_it_has_ended() {
        let (mut waits, sum, mut page) = (Waits::default(), Histogram::default(), Page::default());
        (0..2).for_each(|_| waits.begin(clock::steady()));
        waits.end_all();
        waits.end_all();
        waits.begin(clock::steady());

        waits.add_to(&sum);
        page.add_histogram(Family("wait", "Waits."), &[], &sum);
        assert!(page.to_string().ends_with("wait_count 2\n"), "{page}");
    }
}
