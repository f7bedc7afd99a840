//! Adding to the cluster's [steady time](reprise_directory::steady_time), by this process's steady clock.

use std::time::Duration;

use reprise_directory::add_steady_time;
use reprise_types::Moment;
use reprise_types::input::Invocation;
use reprise_types::probe::reached;

/// The steady time that the directory last showed, and since when it has.
#[derive(Default)]
pub(super) struct Stopwatch(Option<(Duration, Moment)>);

impl Stopwatch {
    /// The call to make, once `shown` has stood for a whole `step`. It adds no more than that however late it is,
    /// since whatever was stamped with `shown` meanwhile may be only a moment old.
    pub(super) fn review(
        &mut self,
        shown: Duration,
        step: Duration,
        now: Moment,
    ) -> Option<Invocation> {
        self.0.take_if(|it| it.0 != shown);
        let (_, since) = *self.0.get_or_insert((shown, now));
        (now >= since + step).then(|| {
            reached("node: steady time is added to");
            add_steady_time(shown, step)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_is_measured_from_when_the_last_was_seen() {
        let (mut stopwatch, step) = (Stopwatch::default(), Duration::from_secs(600));
        let mut review = |shown, now| stopwatch.review(step * shown, step, Moment(0) + step * now);

        assert_eq!(review(0, 5), None);
        assert_eq!(review(0, 50), Some(add_steady_time(Duration::ZERO, step)));
        assert_eq!(review(1, 60), None);
        assert_eq!(review(1, 61), Some(add_steady_time(step, step)));
    }
}
