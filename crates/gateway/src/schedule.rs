//! The order in which clients are written to.
//!
//! A change waits for a short *gap* for each write that is already waiting, up to a bound. By Little's
//! law about one write is then made in each gap, or fewer. So with few watchers nobody waits, and with
//! more of them each write carries more changes, while the work stays the same until the bound.
//!
//! The writes of all a node's gateways count, which spares the machine. Small worlds gain little by waiting, so
//! the gap for the node's writes is shorter in a gateway that is not crowded, and on a node that is batching.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::{GatewayId, Tuning, WaitingWrites};
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::limits::{CROWDED_WRITES, MAX_WRITE_SLACK, QUIET_DELAYS, WRITE_SLACK_DIVISOR};
use crate::outbox::Outbox;

/// The slots whose outboxes have something to write.
pub(super) struct Schedule {
    gap: Duration,
    node_gap: Duration,
    longest_delay: Duration,
    /// The least delay while the node is batching, and whether it was at the last poll.
    batching_delay: Duration,
    is_batching: bool,
    /// In the node's other gateways, at the last poll.
    waiting_elsewhere: usize,
    urgent: Vec<usize>,
    /// Those that had been quiet. Company is unlikely to come, so they wait only for the replies.
    lonely: VecDeque<usize>,
    /// With when each is due. They are taken in order.
    later: VecDeque<(Moment, usize)>,
}

impl Schedule {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            gap: tuning.write_gap,
            node_gap: tuning.node_write_gap,
            longest_delay: tuning.write_delay,
            batching_delay: tuning.batching_write_delay,
            is_batching: false,
            waiting_elsewhere: 0,
            urgent: Vec::new(),
            lonely: VecDeque::new(),
            later: VecDeque::new(),
        }
    }

    pub(super) fn now(&mut self, slot: usize, outbox: &mut Outbox, now: Moment) {
        if outbox.due.replace(now) != Some(now) {
            self.urgent.push(slot);
        }
    }

    /// Schedules a write for something that happened at `since`.
    pub(super) fn soon(&mut self, slot: usize, outbox: &mut Outbox, since: Moment) {
        if since >= outbox.last_write + self.longest_delay * QUIET_DELAYS {
            outbox.due = Some(since);
            return self.lonely.push_back(slot);
        }
        let delay = self.delay();
        if delay == self.longest_delay {
            reached("node: so many writes wait that the delay is at its bound");
        }
        outbox.due = Some(since + delay);
        self.later.push_back((since + delay, slot));
    }

    /// Tells the other gateways how many writes wait here, and learns how many wait there.
    pub(super) fn compare_loads(&mut self, gateway: GatewayId, node: &WaitingWrites) {
        node.set(gateway, self.later.len());
        self.waiting_elsewhere = node.elsewhere(gateway);
        self.is_batching = node.is_batching();
    }

    fn delay(&self) -> Duration {
        let here = self.later.len() as u32 + 1;
        let on_node = here + self.waiting_elsewhere as u32;
        if here > CROWDED_WRITES && !self.is_batching {
            return (self.gap * on_node).min(self.longest_delay);
        }
        let delay = (self.gap * here).max(self.node_gap * on_node);
        let least = self.batching_delay * u32::from(self.is_batching);
        delay.max(least).min(self.longest_delay)
    }

    /// The next slot that has a reply.
    pub(super) fn take_urgent(&mut self) -> Option<usize> {
        self.urgent.pop()
    }

    /// The next slot whose turn has come. It may have been written to since.
    pub(super) fn take_due(&mut self, now: Moment) -> Option<usize> {
        let mut due = || self.later.pop_front_if(|(due, _)| *due <= now);
        (self.lonely.pop_front()).or_else(|| Some(due()?.1))
    }

    /// The slot that has so many before it, of those that wait for their turn.
    pub(super) fn waiting_at(&self, place: usize) -> Option<usize> {
        self.later.get(place).map(|&(_, slot)| slot)
    }

    /// A little after the next write is due. A busy gateway is woken before then by something else,
    /// which saves it a timer.
    pub(super) fn deadline(&self, now: Moment) -> Option<Moment> {
        let slack = (self.delay() / WRITE_SLACK_DIVISOR).min(MAX_WRITE_SLACK);
        match self.later.front() {
            _ if !self.lonely.is_empty() => Some(now),
            Some(&(due, _)) if due > now => Some(due + slack),
            next => next.map(|_| now),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha12Rng;

    use super::*;

    const STEP: Duration = Duration::from_micros(100);

    /// Each client gets 300 changes a second. Gives the writes in the second second, and the longest
    /// that a change waited for one of them.
    fn play(clients: usize) -> (u32, Duration) {
        let mut schedule = Schedule::new(&Tuning::default());
        let mut outboxes: Vec<_> = (0..clients)
            .map(|_| (Outbox::default(), Moment(0)))
            .collect();
        let (mut random, mut writes, mut longest) =
            (ChaCha12Rng::seed_from_u64(1), 0, Duration::ZERO);
        for step in 0..20_000 {
            let now = Moment(0) + STEP * step;
            for _ in 0..clients * 3 / 100 {
                let slot = random.random_range(0..clients);
                let (outbox, since) = &mut outboxes[slot];
                if !outbox.is_scheduled() {
                    *since = now;
                    schedule.soon(slot, outbox, now);
                }
            }
            while let Some(slot) = schedule.take_due(now) {
                let (outbox, since) = &mut outboxes[slot];
                assert!(outbox.claim(now));
                outbox.take_frame(now);
                if step >= 10_000 {
                    (writes, longest) = (writes + 1, longest.max(now.since(*since)));
                }
            }
        }
        (writes, longest)
    }

    #[test]
    fn the_delay_grows_with_the_watchers_so_that_the_writes_do_not() {
        let tuning = Tuning::default();
        let pace = 1.0 / tuning.write_gap.as_secs_f64();
        let [few, some, many, too_many] = [100, 500, 1000, 4000].map(play);

        assert!(few.1 < Duration::from_millis(1), "{few:?}");
        assert!(some.1 < many.1 && many.1 < tuning.write_delay);
        for (writes, _) in [some, many] {
            assert!((0.9..1.1).contains(&(f64::from(writes) / pace)), "{writes}");
        }
        assert_eq!(too_many.1, tuning.write_delay);
    }

    #[test]
    fn a_gateway_with_few_watchers_waits_as_long_as_the_rest_of_a_busy_node() {
        let (tuning, node) = (Tuning::default(), WaitingWrites::new(2));
        let mut schedule = Schedule::new(&tuning);
        let mut delay_beside = |waiting| {
            node.set(GatewayId(0), waiting);
            schedule.compare_loads(GatewayId(1), &node);
            schedule.delay()
        };
        assert_eq!(delay_beside(999), tuning.node_write_gap * 1000);
        assert_eq!(delay_beside(100_000), tuning.write_delay);
        assert_eq!(delay_beside(0), tuning.write_gap);
    }

    #[test]
    fn only_a_crowded_gateway_counts_the_others_writes_in_full() {
        let tuning = Tuning::default();
        let delay = |here: usize, is_batching| {
            let mut schedule = Schedule::new(&tuning);
            schedule.later.resize(here - 1, (Moment(0), 0));
            (schedule.waiting_elsewhere, schedule.is_batching) = (1500 - here, is_batching);
            schedule.delay()
        };
        assert_eq!(delay(600, false), tuning.write_gap * 1500);
        assert_eq!(delay(500, false), tuning.node_write_gap * 1500);
        assert_eq!(delay(600, true), tuning.node_write_gap * 1500);
    }
}
