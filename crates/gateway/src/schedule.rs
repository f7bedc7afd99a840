//! The order in which clients are written to.
//!
//! A reply goes at once. A change waits for two things, which `journal/decisions/write-rate.md` compares.
//!
//! - **The rate.** A stream of changes is written once in each of its world's intervals, which spares the network.
//!   A change that follows a [quiet gap](crate::cadence) is exempt.
//! - **The load.** A change waits for a short *gap* for each write that is already waiting, up to a bound, which
//!   spares the processor. By Little's law about one write is then made in each gap, or fewer. A tick is exempt.
//!
//! The writes of all a node's gateways count. A lone small world gains little by waiting, so the gap for the node's
//! writes is shorter in a gateway that is not crowded. On a node that is batching it is longer, since packets are most
//! of what its players cost.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use reprise_actor::{GatewayId, Pressure, Tuning, WaitingWrites};
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::cadence::Rhythm;
use crate::limits::{
    BATCHING_GAPS, BATCHING_WRITES_PER_POLL, CROWDED_WRITES, LONELY_DELAYS, MAX_WRITE_SLACK,
    QUIET_DELAYS, UNHURRIED_WRITES_PER_POLL, USUAL_UPDATES_PER_S, WRITE_SLACK_DIVISOR,
};
use crate::outbox::Outbox;

/// The slots whose outboxes have something to write.
pub(super) struct Schedule {
    gap: Duration,
    node_gap: Duration,
    longest_delay: Duration,
    /// The least delay while the node is batching, and whether it was at the last poll.
    batching_delay: Duration,
    is_batching: bool,
    /// That grows to the longest with this.
    pressure: Pressure,
    /// The least interval of any world, while the node is short of something.
    least_interval: Duration,
    /// In the node's other gateways, at the last poll.
    waiting_elsewhere: usize,
    /// How many writes this one has ever made.
    pub writes: u64,
    urgent: Vec<usize>,
    /// Those that had been quiet. Company is unlikely to come, so they wait only for the replies.
    lonely: VecDeque<usize>,
    /// With when each is due.
    later: BinaryHeap<Reverse<(Moment, usize)>>,
    /// Those whose time has come, in order.
    due: VecDeque<usize>,
}

impl Schedule {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            gap: tuning.write_gap,
            node_gap: tuning.node_write_gap,
            longest_delay: tuning.write_delay,
            batching_delay: tuning.batching_write_delay,
            is_batching: false,
            pressure: Pressure::default(),
            least_interval: Duration::ZERO,
            waiting_elsewhere: 0,
            writes: 0,
            urgent: Vec::new(),
            lonely: VecDeque::new(),
            later: BinaryHeap::new(),
            due: VecDeque::new(),
        }
    }

    pub(super) fn now(&mut self, slot: usize, outbox: &mut Outbox, now: Moment) {
        if outbox.due.replace(now) != Some(now) {
            self.urgent.push(slot);
        }
    }

    /// The least time between two writes of a stream of changes, in a world that may have declared its rate.
    pub(super) fn interval(&self, updates_per_s: Option<u32>) -> Duration {
        let of_rate = |rate| Duration::from_secs(1) / rate;
        let usual = of_rate(USUAL_UPDATES_PER_S).min(self.longest_delay);
        (updates_per_s.map_or(usual, of_rate)).max(self.least_interval)
    }

    /// Schedules a write for changes that were committed at `since`.
    pub(super) fn changes(
        &mut self,
        slot: usize,
        outbox: &mut Outbox,
        since: Moment,
        interval: Duration,
    ) {
        let is_sparing = self.is_batching && self.delay() > self.batching_delay;
        let (cadence, long) = (&outbox.cadence, self.longest_delay * LONELY_DELAYS);
        let earliest = match cadence.rhythm(interval) {
            Rhythm::Stream => outbox.last_write + interval,
            Rhythm::Tick if !is_sparing || cadence.is_alone(interval, long) => {
                return self.without_company(slot, outbox, since);
            }
            Rhythm::Gap | Rhythm::Tick => since,
        };
        if earliest > since {
            reached("node: a write waits for its world's rate");
        }
        outbox.due = None;
        match is_sparing {
            true => self.after_delay(earliest, slot, outbox, since),
            false => self.not_before(earliest, slot, outbox, since),
        }
    }

    /// Schedules a write that waits for the load alone, unless one is due sooner.
    pub(super) fn soon(&mut self, slot: usize, outbox: &mut Outbox, now: Moment) {
        self.not_before(now, slot, outbox, now);
    }

    fn not_before(&mut self, earliest: Moment, slot: usize, outbox: &mut Outbox, since: Moment) {
        let quiet_at = outbox.last_write + self.longest_delay * QUIET_DELAYS;
        if since >= quiet_at.max(earliest) && !outbox.is_scheduled() {
            return self.without_company(slot, outbox, since);
        }
        self.after_delay(earliest, slot, outbox, since);
    }

    fn after_delay(&mut self, earliest: Moment, slot: usize, outbox: &mut Outbox, since: Moment) {
        let delay = self.delay();
        if delay == self.longest_delay {
            reached("node: so many writes wait that the delay is at its bound");
        }
        let due = earliest.max(since + delay);
        if outbox.due.is_none_or(|scheduled| due < scheduled) {
            outbox.due = Some(due);
            self.later.push(Reverse((due, slot)));
        }
    }

    fn without_company(&mut self, slot: usize, outbox: &mut Outbox, since: Moment) {
        outbox.due = Some(since);
        self.lonely.push_back(slot);
    }

    /// Tells the other gateways how many writes wait here, and learns how many wait there.
    pub(super) fn compare_loads(&mut self, gateway: GatewayId, node: &WaitingWrites) {
        node.set(gateway, self.waiting());
        node.set_writes(gateway, self.writes);
        self.waiting_elsewhere = node.elsewhere(gateway);
        (self.is_batching, self.pressure) = (node.is_batching(), node.pressure());
        self.least_interval = node.write_spacing();
    }

    fn waiting(&self) -> usize {
        self.later.len() + self.due.len()
    }

    fn delay(&self) -> Duration {
        let here = self.waiting() as u32 + 1;
        let on_node = here + self.waiting_elsewhere as u32;
        let delay = if self.is_batching {
            let least = (self.pressure).between(self.batching_delay, self.longest_delay);
            least.max(self.gap * BATCHING_GAPS * on_node)
        } else if here > CROWDED_WRITES {
            self.gap * on_node
        } else {
            (self.gap * here).max(self.node_gap * on_node)
        };
        delay.min(self.longest_delay)
    }

    /// How many writes that are merely due are made in one poll. A node that batches looks for calls only between passes.
    pub(super) fn writes_per_poll(&self) -> usize {
        match self.is_batching {
            true => BATCHING_WRITES_PER_POLL,
            false => UNHURRIED_WRITES_PER_POLL,
        }
    }

    /// The next slot that has a reply.
    pub(super) fn take_urgent(&mut self) -> Option<usize> {
        self.urgent.pop()
    }

    /// The next slot whose turn has come. It may have been written to since.
    pub(super) fn take_due(&mut self, now: Moment) -> Option<usize> {
        while let Some(&Reverse((at, slot))) = self.later.peek()
            && at <= now
        {
            self.later.pop();
            self.due.push_back(slot);
        }
        self.lonely.pop_front().or_else(|| self.due.pop_front())
    }

    /// The slot that has so many before it, of those whose turn has come.
    pub(super) fn waiting_at(&self, place: usize) -> Option<usize> {
        self.due.get(place).copied()
    }

    /// A little after the next write is due. A busy gateway is woken before then by something else,
    /// which saves it a timer.
    pub(super) fn deadline(&self, now: Moment) -> Option<Moment> {
        let slack = (self.delay() / WRITE_SLACK_DIVISOR).min(MAX_WRITE_SLACK);
        match self.later.peek() {
            _ if !self.lonely.is_empty() || !self.due.is_empty() => Some(now),
            Some(&Reverse((due, _))) if due > now => Some(due + slack),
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

    /// What happens to one client at a step.
    #[derive(Clone, Copy, PartialEq)]
    enum News {
        Nothing,
        Change,
        /// A change of its own, and the reply.
        Reply,
    }

    /// Plays for eleven seconds. Gives the writes in a second after the
    /// first, and the longest that anything then waited.
    fn watch(
        updates_per_s: Option<u32>,
        node: &WaitingWrites,
        mut news: impl FnMut(u32) -> News,
    ) -> (u32, Duration) {
        let (mut schedule, mut outbox) = (Schedule::new(&Tuning::default()), Outbox::default());
        schedule.compare_loads(GatewayId(0), node);
        let (mut since, mut writes, mut longest) = (None, 0, Duration::ZERO);
        for step in 0..110_000 {
            let (now, news) = (Moment(0) + STEP * step, news(step));
            if news != News::Nothing {
                outbox.cadence.note_change(now);
                since.get_or_insert(now);
                if !outbox.is_scheduled() {
                    let interval = schedule.interval(updates_per_s);
                    schedule.changes(0, &mut outbox, now, interval);
                }
            }
            if news == News::Reply {
                outbox.cadence.note_reply(now);
                schedule.now(0, &mut outbox, now);
            }
            while schedule
                .take_urgent()
                .or_else(|| schedule.take_due(now))
                .is_some()
            {
                if outbox.claim(now) {
                    outbox.take_frame(now);
                    let wait = now.since(since.take().unwrap());
                    if step >= 10_000 {
                        (writes, longest) = (writes + 1, longest.max(wait));
                    }
                }
            }
        }
        (writes / 10, longest)
    }

    fn at_random(changes_per_s: u32, replies_per_s: u32) -> impl FnMut(u32) -> News {
        let mut random = ChaCha12Rng::seed_from_u64(1);
        move |_| match random.random_range(0..10_000) {
            drawn if drawn < replies_per_s => News::Reply,
            drawn if drawn < replies_per_s + changes_per_s => News::Change,
            _ => News::Nothing,
        }
    }

    #[test]
    fn a_stream_of_changes_is_written_at_its_worlds_rate() {
        let quiet = &WaitingWrites::new(2);
        for changes_per_s in [60, 300, 3000] {
            let (writes, longest) = watch(None, quiet, at_random(changes_per_s, 0));
            assert!((24..=30).contains(&writes), "{writes}");
            assert!(longest <= Duration::from_millis(34), "{longest:?}");
        }
        let with_replies = watch(None, quiet, at_random(300, 6)).0;
        assert!((31..=34).contains(&with_replies), "{with_replies}");
        assert_eq!(watch(Some(100), quiet, at_random(3000, 0)).0, 100);
        assert_eq!(watch(Some(5), quiet, at_random(3000, 0)).0, 5);
    }

    #[test]
    fn a_node_that_is_short_of_something_lowers_the_rate_even_of_ticks() {
        let node = WaitingWrites::new(2);
        node.set_write_spacing(Duration::from_millis(200));
        let tick = |step| [News::Nothing, News::Change][usize::from(step % 333 == 0)];
        assert_eq!(watch(Some(60), &node, tick).0, 5);
    }

    #[test]
    fn a_tick_is_not_delayed_by_its_jitter_by_replies_by_an_earlier_stream_or_by_the_load() {
        let news = |step: u32| match step % 333 {
            _ if step < 5000 => News::Change,
            phase if phase == step / 333 % 3 * 10 => News::Change,
            150 => News::Reply,
            _ => News::Nothing,
        };
        for waiting in [0, 100_000] {
            let node = WaitingWrites::new(2);
            node.set(GatewayId(1), waiting);
            assert_eq!(watch(None, &node, news), (60, Duration::ZERO));
        }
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
    fn a_node_that_batches_writes_less_often_only_as_it_fills_and_within_the_bound() {
        let (tuning, node) = (Tuning::default(), WaitingWrites::new(2));
        node.set_batching(true);
        let [roomy, full] = [0, 100].map(|percent| {
            node.set_pressure(Pressure::from_percent(percent));
            watch(None, &node, at_random(60, 2))
        });
        assert!(full.0 * 10 < roomy.0 * 8, "{roomy:?} {full:?}");
        assert!(roomy.1 <= Duration::from_millis(34) && full.1 == tuning.write_delay);
    }

    #[test]
    fn a_loaded_node_that_batches_tells_a_small_worlds_calls_from_ticks() {
        let (tuning, node) = (Tuning::default(), WaitingWrites::new(2));
        node.set_batching(true);
        node.set(GatewayId(1), 2000);
        let (writes, longest) = watch(None, &node, at_random(20, 0));
        assert!(writes <= 11 && longest == tuning.write_delay, "{writes}");

        for period in [333, 500, 2000] {
            let is_due = |step| step % period == step / period % 2 * 20;
            let tick = |step| [News::Nothing, News::Change][usize::from(is_due(step))];
            let (_, longest) = watch(None, &node, tick);
            assert_eq!(longest, Duration::ZERO, "{period}");
        }
    }

    #[test]
    fn only_a_gateway_that_is_crowded_or_batching_counts_the_others_writes_in_full() {
        let tuning = Tuning::default();
        let delay = |here: usize, on_node: usize, is_batching| {
            let mut schedule = Schedule::new(&tuning);
            schedule.due.resize(here - 1, 0);
            (schedule.waiting_elsewhere, schedule.is_batching) = (on_node - here, is_batching);
            schedule.delay()
        };
        assert_eq!(delay(600, 1500, false), tuning.write_gap * 1500);
        assert_eq!(delay(500, 1500, false), tuning.node_write_gap * 1500);
        assert_eq!(delay(100, 700, true), tuning.write_gap * 2 * 700);
        assert_eq!(delay(500, 1500, true), tuning.write_delay);
    }
}
