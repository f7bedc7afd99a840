//! Not writing far ahead of what a client has read.
//!
//! A socket is full only when the client's own buffers are, and they can hold half a minute of
//! updates, which can no longer be merged. So a WebSocket ping follows a write now and then. Its pong
//! shows that the client has read that far, and writing goes on for only a *window* of time without
//! it. A late pong closes the window, so that each write waits for the last to be read, and each
//! prompt one opens it a little. A second of a crowd's updates may take a slow reader a minute, so the
//! window also closes early once many bytes have followed a ping whose pong is later than usual.

use std::time::Duration;

use reprise_actor::Tuning;
use reprise_types::Moment;

use crate::limits::{
    LATE_PONG_DIVISOR, LATE_PONG_FACTOR, PINGS_PER_MERGE_BYTES, UNCONFIRMED_MERGES, WINDOW_STEPS,
};

#[derive(Default)]
pub(super) struct FlowControl {
    /// `None` until the first pong, so that a client that answers no ping is never kept waiting.
    window: Option<Duration>,
    pinged_at: Moment,
    /// How long the last prompt pong took.
    round_trip: Duration,
    is_pong_owed: bool,
    bytes_since_ping: usize,
    /// The next write goes ahead, whatever the window.
    is_exempt: bool,
}

impl FlowControl {
    /// If the client is behind, since when its pong has been awaited.
    pub(super) fn behind_since(&self, now: Moment) -> Option<Moment> {
        let is_behind = self.is_pong_owed && now >= self.pinged_at + self.window?;
        (is_behind && !self.is_exempt).then_some(self.pinged_at)
    }

    pub(super) fn exempt_next_write(&mut self) {
        self.is_exempt = true;
    }

    /// Says whether a ping should follow it.
    pub(super) fn on_write(&mut self, bytes: usize, tuning: &Tuning, now: Moment) -> bool {
        self.is_exempt = false;
        self.bytes_since_ping += bytes;
        let is_much = self.bytes_since_ping >= tuning.merge_bytes * UNCONFIRMED_MERGES;
        if is_much && self.is_pong_owed {
            let usual =
                (self.round_trip * LATE_PONG_FACTOR).max(tuning.read_timeout / LATE_PONG_DIVISOR);
            self.window = self.window.map(|it| it.min(usual));
        }
        // The first ping follows the welcome, since behind a view it could wait for longer than the buffers last.
        let is_suspect = self.window.is_none_or(|it| it < tuning.read_timeout);
        let is_due = !self.is_pong_owed
            && (is_much || now >= self.pinged_at + self.window.unwrap_or_default())
            && (is_suspect || self.bytes_since_ping >= tuning.merge_bytes / PINGS_PER_MERGE_BYTES);
        if is_due {
            (self.pinged_at, self.is_pong_owed, self.bytes_since_ping) = (now, true, 0);
        }
        is_due
    }

    pub(super) fn on_pong(&mut self, tuning: &Tuning, now: Moment) {
        if std::mem::take(&mut self.is_pong_owed) {
            let widest = tuning.read_timeout;
            let wider = (self.window.unwrap_or(widest) + widest / WINDOW_STEPS).min(widest);
            let is_late = now.since(self.pinged_at) > widest;
            if !is_late {
                self.round_trip = now.since(self.pinged_at);
            }
            self.window = Some(if is_late { Duration::ZERO } else { wider });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TICK: Duration = Duration::from_millis(20);
    /// Changes come at 10 kB a second, and however many there are they merge into 2 kB.
    const BYTES_PER_TICK: usize = 200;
    const MERGED_BYTES: usize = 2000;

    /// A minute of a client that reads so many bytes a tick, after its first second, and whose pongs
    /// take so many ticks, if it sends any. Gives the age of the oldest write that it read, and the
    /// ticks in which nothing was written.
    fn play(reads: usize, pong_ticks: Option<u32>) -> (Duration, usize) {
        let (tuning, mut flow) = (Tuning::default(), FlowControl::default());
        let (mut unread, mut pong_at) = (VecDeque::new(), None);
        let (mut waiting, mut credit, mut oldest, mut held) = (0, 0, Duration::ZERO, 0);
        for tick in 0..3000 {
            let now = Moment(0) + TICK * tick;
            if pong_at.take_if(|at| *at <= tick).is_some() {
                flow.on_pong(&tuning, now);
            }
            waiting = MERGED_BYTES.min(waiting + BYTES_PER_TICK);
            if flow.behind_since(now).is_some() {
                held += 1;
            } else {
                let bytes = std::mem::take(&mut waiting);
                unread.push_back((now, bytes, flow.on_write(bytes, &tuning, now)));
            }

            credit += if tick < 50 { BYTES_PER_TICK } else { reads };
            while let Some((at, bytes, has_ping)) = unread.pop_front_if(|it| it.1 <= credit) {
                (credit, oldest) = (credit - bytes, oldest.max(now.since(at)));
                pong_at = pong_at.or(pong_ticks.filter(|_| has_ping).map(|it| tick + it));
            }
            credit *= usize::from(!unread.is_empty());
        }
        (oldest, held)
    }

    #[test]
    fn a_client_that_reads_half_as_fast_as_changes_come_stays_within_seconds() {
        let (oldest, held) = play(BYTES_PER_TICK / 2, Some(1));
        assert!(oldest < Duration::from_secs(3) && held > 0, "{oldest:?}");
    }

    #[test]
    fn little_is_written_to_a_client_in_a_crowd_that_stops_reading_after_its_welcome() {
        let (tuning, mut flow) = (Tuning::default(), FlowControl::default());
        if flow.on_write(100, &tuning, Moment(0)) {
            flow.on_pong(&tuning, Moment(0));
        }
        let mut written = 0;
        for now in (0..500).map(|tick| Moment(0) + TICK * tick) {
            if flow.behind_since(now).is_none() {
                flow.on_write(6000, &tuning, now);
                written += 6000;
            }
        }
        assert!(written < 300_000, "{written}");
    }

    #[test]
    fn a_client_that_keeps_up_is_never_kept_waiting_even_far_away() {
        assert_eq!(play(BYTES_PER_TICK, Some(1)), (Duration::ZERO, 0));
        assert_eq!(play(BYTES_PER_TICK, Some(35)), (Duration::ZERO, 0));
    }

    #[test]
    fn a_client_that_answers_no_ping_is_left_to_fall_behind() {
        let (oldest, held) = play(BYTES_PER_TICK / 2, None);
        assert!(oldest > Duration::from_secs(25) && held == 0, "{oldest:?}");
    }
}
