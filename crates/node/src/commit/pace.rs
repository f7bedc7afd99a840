//! How often a copy makes a batch of its inputs, to log or to forward.
//!
//! Each batch costs every copy a message, and the executor a start from cold, whatever is in it. So a
//! world that is busy enough for that to matter waits longer, and its batches are fuller.

use std::time::Duration;

use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::limits::{
    BUSY_ALARM_GAPS, BUSY_BATCH_INPUTS, CROWDED_GAP_INPUTS, CROWDED_GAPS, FULL_BATCH_INPUTS,
};

#[derive(Default)]
pub(super) struct Pace {
    last_batch_at: Option<Moment>,
    /// Whether inputs were coming faster than batches, at the last of those.
    is_busy: bool,
    /// Whether they were coming so fast that the next batch waits for several gaps.
    is_crowded: bool,
}

impl Pace {
    /// Begins a batch of the inputs that are `waiting`, or says how soon to ask again.
    ///
    /// A timer costs more than a message. A busy world is woken all the time in any case, so its
    /// alarm is set late, and rings only when it has stopped being busy.
    pub(super) fn begin_batch(
        &mut self,
        waiting: usize,
        gap: Duration,
        now: Moment,
    ) -> Result<(), Duration> {
        let Some(elapsed) = self.last_batch_at.map(|it| now.since(it)) else {
            self.last_batch_at = Some(now);
            return Ok(());
        };
        let wait = match self.is_crowded && waiting < FULL_BATCH_INPUTS {
            true => gap * CROWDED_GAPS,
            false => gap,
        };
        if elapsed < wait {
            let slack = gap * if self.is_busy { BUSY_ALARM_GAPS } else { 0 };
            return Err(wait.max(gap + slack) - elapsed);
        }
        self.last_batch_at = Some(now);
        self.is_busy = waiting >= BUSY_BATCH_INPUTS && elapsed < wait + gap * 2;
        self.is_crowded = self.is_busy && gap * waiting as u32 >= elapsed * CROWDED_GAP_INPUTS;
        if self.is_crowded {
            reached("node: a crowded world spaces its batches");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_micros(200);

    /// The batches in a second, with an input every so many microseconds.
    fn batches(interval_us: usize) -> usize {
        let (mut pace, mut waiting) = (Pace::default(), 0);
        let arrivals = (0..1_000_000).step_by(interval_us);
        let batches = arrivals.filter(|&now| {
            let is_made = pace.begin_batch(waiting + 1, GAP, Moment(now)).is_ok();
            waiting = if is_made { 0 } else { waiting + 1 };
            is_made
        });
        batches.count()
    }

    #[test]
    fn only_a_crowded_world_waits_longer_and_never_with_a_full_batch() {
        let hundreds = [1000, 100, 10, 1].map(|interval_us| batches(interval_us) / 100);
        assert_eq!(hundreds, [10, 50, 25, 50]);
    }

    #[test]
    fn the_last_input_of_a_rush_is_batched_when_its_alarm_rings() {
        let mut pace = Pace::default();
        pace.begin_batch(50, GAP, Moment(0)).unwrap();
        pace.begin_batch(50, GAP, Moment(200)).unwrap();
        let alarm = pace.begin_batch(1, GAP, Moment(210)).unwrap_err();

        assert!(alarm < GAP * (1 + BUSY_ALARM_GAPS));
        assert_eq!(pace.begin_batch(1, GAP, Moment(210) + alarm), Ok(()));
    }
}
