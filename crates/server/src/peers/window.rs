//! How much a link may have on its way to the peer.
//!
//! Left to itself, TCP fills the queue of the narrowest hop at once. Every ping that shares the hop, whichever nodes
//! it is between, then waits for that queue, and its sender is taken for dead. So a link has no more under way than
//! the peer has just been seen to take in one round trip and [`LINK_QUEUE_TIME`]. The links that share a hop
//! share its rate, so together they queue about that long. On a wide hop the window doubles with each round trip.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::Moment;

use crate::limits::{LEAST_LINK_WINDOW_BYTES, LINK_QUEUE_TIME, PEER_FRAME_BYTES, ROUND_TRIP_LIFE};

#[derive(Default)]
pub(super) struct Window {
    /// The bytes that have ever been sent, and that the peer has said it has.
    sent: u64,
    received: u64,
    flights: VecDeque<Flight>,
    /// When each recent receipt came, and what had been received before it.
    receipts: VecDeque<(Moment, u64)>,
    /// How long a receipt takes when this link has queued nothing, and when that was measured.
    round_trip: Option<(Duration, Moment)>,
    /// The least that it has ever been.
    shortest: Option<Duration>,
}

/// One write, whose receipt has not come.
struct Flight {
    end: u64,
    sent_at: Moment,
    /// Whether too little was under way to have held it up.
    is_alone: bool,
}

impl Window {
    /// How many more bytes may be sent. The last frame may overshoot.
    pub(super) fn room(&mut self, now: Moment) -> usize {
        // A path may become longer, and only the least window can tell that from a queue of our own.
        // It may still be another link's queue, so a part is left out, or each would outdo the other for ever.
        let horizon = (self.round_trip(now).zip(self.shortest))
            .map(|(time, shortest)| time - (time - shortest) / 3 + LINK_QUEUE_TIME);
        let recent = horizon.and_then(|horizon| {
            let stale = self
                .receipts
                .partition_point(|it| now.since(it.0) > horizon);
            self.receipts.drain(..stale);
            Some(self.received - self.receipts.front()?.1)
        });
        (LEAST_LINK_WINDOW_BYTES + recent.unwrap_or(0) as usize).saturating_sub(self.under_way())
    }

    pub(super) fn on_sent(&mut self, bytes: usize, now: Moment) {
        self.sent += bytes as u64;
        self.flights.push_back(Flight {
            end: self.sent,
            sent_at: now,
            is_alone: self.under_way() <= LEAST_LINK_WINDOW_BYTES + 2 * PEER_FRAME_BYTES,
        });
    }

    /// The peer has had so many bytes in all. Returns whether that can be.
    pub(super) fn on_receipt(&mut self, received: u64, now: Moment) -> bool {
        let place = self.flights.partition_point(|it| it.end < received);
        let Some(flight) = self.flights.get(place).filter(|_| received > self.received) else {
            return false;
        };
        let time = now.since(flight.sent_at);
        if self
            .round_trip(now)
            .map_or(flight.is_alone, |least| time <= least)
        {
            self.round_trip = Some((time, now));
            self.shortest = Some(self.shortest.map_or(time, |it| it.min(time)));
        }
        self.flights.drain(..place);
        self.receipts.push_back((now, self.received));
        self.received = received;
        true
    }

    fn round_trip(&self, now: Moment) -> Option<Duration> {
        let (time, measured_at) = self.round_trip?;
        (now.since(measured_at) <= ROUND_TRIP_LIFE).then_some(time)
    }

    fn under_way(&self) -> usize {
        (self.sent - self.received) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Links that always have more to send share a hop, beyond which a receipt takes `delay` at each time. The hop
    /// lets the first `burst_bytes` through at once.
    /// Returns the longest that a ping would have queued, the share of the last ten seconds that the hop was in use,
    /// and the longest gap between pings that are sent every 20 ms.
    fn share(
        links: usize,
        bytes_per_s: u32,
        mut burst_bytes: usize,
        delay: impl Fn(Duration) -> Duration,
    ) -> (Duration, f64, Duration) {
        let mut windows = Vec::from_iter((0..links).map(|_| Window::default()));
        let frame_time = Duration::from_secs(PEER_FRAME_BYTES as u64) / bytes_per_s;
        let (mut receipts, mut free_at) = (VecDeque::<(Moment, usize, u64)>::new(), Moment(0));
        let (mut longest, mut busy) = (Duration::ZERO, Duration::ZERO);
        let (mut heard_at, mut silence) = (Moment(0), Duration::ZERO);
        for time in (0..30_000).map(Duration::from_millis) {
            let now = Moment(0) + time;
            while let Some((_, link, received)) = receipts.pop_front_if(|it| it.0 <= now) {
                assert!(windows[link].on_receipt(received, now));
            }
            for (link, window) in windows.iter_mut().enumerate() {
                while window.room(now) > 0 {
                    window.on_sent(PEER_FRAME_BYTES, now);
                    burst_bytes = burst_bytes.saturating_sub(PEER_FRAME_BYTES);
                    free_at = free_at.max(now) + frame_time * u32::from(burst_bytes == 0);
                    receipts.push_back((free_at + delay(time), link, window.sent));
                    longest = longest.max(free_at.since(now));
                    busy += frame_time * u32::from(time.as_secs() >= 20);
                }
            }
            if time.as_millis() % 20 == 0 {
                silence = silence.max(free_at.max(now).since(heard_at));
                heard_at = free_at.max(now);
            }
        }
        (longest, busy.as_secs_f64() / 10.0, silence)
    }

    #[test]
    fn links_fill_a_narrow_hop_and_keep_no_ping_waiting_until_its_sender_is_taken_for_dead() {
        for links in 1..=2 {
            let (queue, usage, _) = share(links, 2_000_000, 0, |_| Duration::ZERO);
            assert!(
                queue < Duration::from_millis(140) && usage > 0.9,
                "{queue:?} {usage}"
            );
        }
    }

    #[test]
    fn three_nodes_that_all_send_at_once_through_8_mbit_s_still_hear_each_other() {
        let (_, usage, silence) = share(6, 1_000_000, 0, |_| Duration::ZERO);
        assert!(
            silence < Duration::from_millis(160) && usage > 0.9,
            "{silence:?} {usage}"
        );
    }

    /// N67.
    #[test]
    #[should_panic = "a peer is taken for dead"]
    fn so_do_they_if_the_hop_lets_a_burst_through_first() {
        let (_, _, silence) = share(6, 1_000_000, 1 << 20, |_| Duration::ZERO);
        assert!(
            silence < Duration::from_millis(160),
            "a peer is taken for dead, after {silence:?}"
        );
    }

    #[test]
    fn a_long_hop_is_filled_too_even_if_it_has_become_long() {
        let far = Duration::from_millis(60);
        for since in [0, 10] {
            let (_, usage, _) = share(1, 100_000_000, 0, |it| {
                far * u32::from(it.as_secs() >= since)
            });
            assert!(usage > 0.7, "{usage}");
        }
    }

    #[test]
    fn a_receipt_for_what_was_never_sent_is_refused() {
        let mut window = Window::default();
        window.on_sent(100, Moment(0));
        let verdicts = [101, 100, 99].map(|it| window.on_receipt(it, Moment(1)));
        assert_eq!(verdicts, [false, true, false]);
    }
}
