//! Writing less often when this node's network or its processors are full.
//!
//! Pings cross the same queues as players' packets. A queue on one link may be that peer's, but one on nearly every link
//! is this node's own. A node is also *strained* by a short queue that drops packets, and by full processors, of which
//! writes take much. While any of those lasts, the least time between two writes to a watcher grows. It then shrinks.
//!
//! Much else makes pings late, such as a host that takes processor time away, and fewer writes are no cure for that. So
//! a queue does not count just after the node's own hold-up, lateness does not count while cores idle or once writes are
//! few, and only a queue that lasts spaces writes so far that newcomers wait.
//!
//! That alone would find the limit every few seconds, each time with a queue. So a node that meets it twice remembers
//! how many writes it was making, and stays below that for a while.

use std::time::Duration;

use reprise_actor::{Response, Tuning};
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::limits::{
    LASTING_QUEUE_PERIODS, LEAST_WRITE_SPACING, LIMIT_MEMORY, MAX_WRITE_SPACING, PINGS_PER_PERIOD,
    SPACING_DECAY_TIME, SPACING_PER_QUEUE, WRITE_LIMIT_SHARE,
};

/// What is left of a peak of writes after each period.
const PEAK_FADING: f64 = 0.96;

/// Losses that go on for this long are the network's, whatever else is wrong.
const LASTING_LOSSES: Duration = Duration::from_millis(600);

/// How a node stands after one round of pings.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// Whether it is short of processor time.
    pub is_late: bool,
    /// Whether its links lose packets.
    pub is_losing: bool,
    /// Whether it has just been held up for long enough to have made its own pings slow.
    pub was_held_up: bool,
    /// If so, whichever part is late should use those, and the processors are no reason to slow any watcher.
    pub has_idle_cores: bool,
    pub gateways: u8,
    /// How often it has ever written to a client, or `None` if it has too few players for that to matter.
    pub writes: Option<u64>,
}

#[derive(Default)]
pub(super) struct Congestion {
    spacing: Duration,
    /// For how many periods in a row there has been a queue, and when there last was one that lasted.
    queued_periods: u32,
    overflowed_at: Option<Moment>,
    /// Whether a queue or a loss has had a part in the present spacing.
    pub(super) is_networks: bool,
    losing_since: Option<Moment>,
    /// Whether the queue is so long that packets are about to be dropped, and a period is too long to wait.
    is_braking: bool,
    period: Period,
    /// Smoothed over a few periods.
    writes_per_s: f64,
    /// The most that it has lately been. A lag holds commits up, and with them the writes, before it is noticed.
    peak_writes_per_s: f64,
    /// The last period's queue, if anything lagged then.
    last_lag: Option<Duration>,
    limit: Option<Limit>,
}

#[derive(Default)]
struct Period {
    began_at: Moment,
    writes: Option<u64>,
    least_queue: Option<Duration>,
    is_strained: bool,
}

/// The rate of writes at which a lag last began.
#[derive(Clone, Copy)]
struct Limit {
    writes_per_s: f64,
    lagged_at: Moment,
    /// How long the node keeps below it. One lag may be chance, and earns none.
    memory: Duration,
    /// Whether a queue or a loss has had a part in it. If not, it holds only while no core is idle.
    is_networks: bool,
}

impl Limit {
    /// A lag at well below the known limit is not of this node's making, or the limit has changed.
    fn after(earlier: Option<Self>, writes_per_s: f64, now: Moment) -> Self {
        let (shortest, longest) = LIMIT_MEMORY;
        let is_confirmed = |it: &Self| {
            now < it.lagged_at + it.memory + shortest
                && (it.memory.is_zero()
                    || writes_per_s > it.writes_per_s * WRITE_LIMIT_SHARE.sqrt())
        };
        let earlier = earlier.filter(is_confirmed);
        let memory = earlier.map_or(Duration::ZERO, |it| {
            (it.memory * 2).clamp(shortest, longest)
        });
        Self {
            writes_per_s,
            lagged_at: now,
            memory,
            is_networks: earlier.is_some_and(|it| it.is_networks),
        }
    }

    /// It rises slowly to the limit, which it reaches as the memory ends.
    fn allowed_per_s(&self, now: Moment) -> Option<f64> {
        let age = now.since(self.lagged_at);
        let faded = (age < self.memory).then(|| age.div_duration_f64(self.memory))?;
        Some(self.writes_per_s * (WRITE_LIMIT_SHARE + (1.0 - WRITE_LIMIT_SHARE) * faded * faded))
    }
}

/// The queue that is this node's own, given each link's and whether its peer says that it stutters.
///
/// Such a peer is slow to answer anyone. If that leaves a single witness, its queue is as likely that peer's.
pub(super) fn own_queue(mut links: Vec<(Duration, bool)>, is_losing: bool) -> Duration {
    let count = links.len();
    links.retain(|&(_, stutters)| !stutters || is_losing);
    if links.len() < count.min(2) {
        return Duration::ZERO;
    }
    // Of a hundred links, one is nearly always lucky.
    links.sort_unstable();
    let place = links.len().saturating_sub(1) / 4;
    links.get(place).map_or(Duration::ZERO, |it| it.0)
}

impl Congestion {
    /// Nearly every link has a queue of at least this. Returns the time to leave between writes, if that has changed.
    pub(super) fn review(
        &mut self,
        queue: Duration,
        load: Load,
        tuning: &Tuning,
        now: Moment,
    ) -> Option<Duration> {
        let before = self.applied();
        // A machine that has been paused also sends packets again that were never lost, but only for a moment.
        self.losing_since = load.is_losing.then(|| self.losing_since.unwrap_or(now));
        let is_real = !load.was_held_up
            || self
                .losing_since
                .is_some_and(|it| now > it + LASTING_LOSSES);
        let (queue, is_losing) = (queue * u32::from(is_real), load.is_losing && is_real);
        let load = Load { is_losing, ..load };
        self.is_braking = load.writes.is_some() && queue > tuning.lag_for(Response::HoldWrites);
        self.advance(queue, load, tuning, now);
        let is_queueing = self.queued_periods > 0;
        self.is_networks =
            !self.spacing.is_zero() && (self.is_networks || is_queueing || is_losing);
        if let Some(limit) = &mut self.limit {
            limit.is_networks |= self.is_networks;
        }
        self.limit = (self.limit).filter(|it| it.is_networks || !load.has_idle_cores);
        Some(self.applied()).filter(|&it| it != before)
    }

    fn applied(&self) -> Duration {
        self.spacing
            .max(MAX_WRITE_SPACING * u32::from(self.is_braking))
    }

    fn advance(&mut self, queue: Duration, load: Load, tuning: &Tuning, now: Moment) {
        let queue = self.period.least_queue.map_or(queue, |it| it.min(queue));
        let cheap_per_s = f64::from(tuning.cheap_writes_per_s) * f64::from(load.gateways);
        let is_strained = self.period.is_strained
            || load.is_losing
            || load.is_late && !load.has_idle_cores && self.writes_per_s >= cheap_per_s;
        let (length, period) = (
            now.since(self.period.began_at),
            tuning.ping_interval * PINGS_PER_PERIOD,
        );
        if length < period {
            (self.period.least_queue, self.period.is_strained) = (Some(queue), is_strained);
            return;
        }
        if let Some((before, after)) = self.period.writes.zip(load.writes) {
            let per_s = after.saturating_sub(before) as f64 / length.as_secs_f64();
            self.writes_per_s += (per_s - self.writes_per_s) / 3.0;
            self.peak_writes_per_s = self.writes_per_s.max(self.peak_writes_per_s * PEAK_FADING);
        }
        self.period = Period {
            began_at: now,
            writes: load.writes,
            ..Period::default()
        };

        let is_queueing = queue > tuning.lag_for(Response::SpaceWrites);
        let lag = (is_queueing || is_strained).then_some(queue * u32::from(is_queueing));
        let last_lag = std::mem::replace(&mut self.last_lag, lag);
        self.queued_periods = (self.queued_periods.saturating_add(1)) * u32::from(is_queueing);
        if self.queued_periods >= LASTING_QUEUE_PERIODS {
            self.overflowed_at = Some(now);
        }
        let periods = (SPACING_DECAY_TIME.as_micros() / period.as_micros()).max(1);
        let step = self.spacing / periods as u32;
        let wanted = match lag {
            Some(queue) => self.grow(queue, last_lag, now),
            None => self.settle(step, now),
        };
        // A strain cannot keep up what a queue has called for.
        let is_networks = is_queueing || lag.is_none();
        let longest = match self.overflowed_at {
            Some(at) if is_networks && now < at + LIMIT_MEMORY.1 => MAX_WRITE_SPACING,
            _ => (tuning.lag_for(Response::RefuseNewcomersForSpacing)).max(self.spacing - step),
        };
        self.spacing = wanted.min(longest);
        self.limit = self.limit.filter(|_| load.writes.is_some());
    }

    /// `queue` is zero if there is only a strain.
    fn grow(&mut self, queue: Duration, last_lag: Option<Duration>, now: Moment) -> Duration {
        match &mut self.limit {
            Some(limit) if last_lag.is_some() => limit.lagged_at = now,
            limit => *limit = Some(Limit::after(*limit, self.peak_writes_per_s, now)),
        }
        match queue.is_zero() {
            true => reached("node: a strained node spaces writes out"),
            false => reached("node: a full network spaces writes out"),
        }
        // A queue that is draining has been given enough.
        if last_lag.is_some_and(|last| queue < last - last / 8) {
            return self.spacing;
        }
        let spacing = (self.spacing * 3 / 2).max(queue * SPACING_PER_QUEUE);
        spacing.max(LEAST_WRITE_SPACING)
    }

    fn settle(&self, step: Duration, now: Moment) -> Duration {
        let allowed_per_s = self.limit.and_then(|it| it.allowed_per_s(now));
        if allowed_per_s.is_some_and(|it| self.writes_per_s > it) {
            reached("node: a node keeps below the writes that filled it");
            return (self.spacing + step).max(LEAST_WRITE_SPACING / 2);
        }
        let less = self.spacing - step;
        less * u32::from(less >= LEAST_WRITE_SPACING / 2)
    }

    /// It is zero while the node has room, and takes no notice of a moment's braking.
    pub(super) fn spacing(&self) -> Duration {
        self.spacing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What came of a minute's play, from its twentieth second on.
    #[derive(Debug)]
    struct Outcome {
        /// The share of the link that was used.
        used: f64,
        /// The queues that were outlasted in one part in twenty of the time, and ever.
        usual_queue: Duration,
        longest_queue: Duration,
        last_spacing: Duration,
    }

    /// 500 players each hear 30 changes and make 2 calls a second, over a link of so many packets a second.
    fn play(packets_per_s: impl Fn(u32) -> f64, is_losing: impl Fn(u32) -> bool) -> Outcome {
        let (mut congestion, tuning) = (Congestion::default(), Tuning::default());
        let (step, mut queue_s) = (tuning.ping_interval, 0.0);
        let (mut used, mut queues, mut writes) = (0.0, Vec::new(), 0.0);
        for turn in 0..3000 {
            let spacing_s = congestion.applied().as_secs_f64().max(1.0 / 30.0);
            let writes_per_s = 500.0 * (2.0 + 1.0 / spacing_s);
            let share = writes_per_s / packets_per_s(turn / 50);
            queue_s = (queue_s + (share - 1.0) * step.as_secs_f64()).clamp(0.0, 0.3);
            writes += writes_per_s * step.as_secs_f64();
            let load = Load {
                is_losing: is_losing(turn),
                writes: Some(writes as u64),
                ..Load::default()
            };
            let queue = Duration::from_secs_f64(queue_s);
            congestion.review(queue, load, &tuning, Moment(0) + step * turn);
            if turn >= 1000 {
                used += share / 2000.0;
                queues.push(queue);
            }
        }
        queues.sort();
        Outcome {
            used,
            usual_queue: queues[1900],
            longest_queue: queues[1999],
            last_spacing: congestion.spacing(),
        }
    }

    #[test]
    fn a_full_network_settles_below_its_limit_and_seldom_has_a_queue() {
        for packets_per_s in [3000.0, 4000.0, 8000.0, 12_000.0] {
            let outcome = play(|_| packets_per_s, |_| false);
            assert!(
                outcome.used > 0.7
                    && outcome.usual_queue.as_millis() < 20
                    && outcome.longest_queue.as_millis() < 100,
                "{packets_per_s}: {outcome:?}"
            );
        }
    }

    #[test]
    fn the_longest_spacing_ends_in_ten_seconds_however_seldom_nodes_ping() {
        for ping_interval in [20, 54, 100].map(Duration::from_millis) {
            let tuning = Tuning {
                ping_interval,
                ..Tuning::default()
            };
            let mut congestion = Congestion {
                spacing: MAX_WRITE_SPACING,
                ..Congestion::default()
            };
            let times = (0..).map(|turn| ping_interval * turn);
            for time in times.take_while(|it| it.as_secs() < 10) {
                congestion.review(Duration::ZERO, Load::default(), &tuning, Moment(0) + time);
            }
            assert_eq!(congestion.spacing(), Duration::ZERO, "{ping_interval:?}");
        }
    }

    #[test]
    fn a_long_queue_holds_writes_back_at_once_and_for_no_longer_than_it_lasts() {
        let (mut congestion, ms) = (Congestion::default(), Duration::from_millis);
        let load = Load {
            writes: Some(0),
            ..Load::default()
        };
        let mut review =
            |queue, at| congestion.review(ms(queue), load, &Tuning::default(), Moment(0) + ms(at));

        assert_eq!(review(0, 20), None);
        assert_eq!(review(80, 40), Some(MAX_WRITE_SPACING));
        assert_eq!(review(0, 60), Some(Duration::ZERO));
    }

    #[test]
    fn no_write_is_held_back_on_a_network_that_has_room_or_has_it_again() {
        assert_eq!(play(|_| 20_000.0, |_| false).last_spacing, Duration::ZERO);
        let squeezed_at_first = |second| if second < 45 { 1000.0 } else { 20_000.0 };
        let relieved = play(squeezed_at_first, |_| false);
        assert_eq!(relieved.last_spacing, Duration::ZERO);
    }

    #[test]
    fn losses_slow_watchers_but_never_enough_to_shut_newcomers_out() {
        let refusing = Tuning::default().lag_for(Response::RefuseNewcomersForSpacing);
        assert_eq!(play(|_| 20_000.0, |_| true).last_spacing, refusing);
    }

    /// Nothing commits during a stall, so few writes are being made by the time that it is noticed.
    #[test]
    fn two_stalls_of_every_link_shut_no_newcomer_out() {
        let (mut congestion, tuning, mut writes) = (Congestion::default(), Tuning::default(), 0);
        for turn in 0..1000_u32 {
            let stalled_for = [100, 400].map(|it| turn.wrapping_sub(it));
            let stalled_for = stalled_for.into_iter().find(|&it| it < 13);
            let spacing_ms = congestion.applied().as_millis().max(33) as u64;
            writes += u64::from(stalled_for.is_none()) * (120 + 20_000 / spacing_ms / 2);
            let load = Load {
                writes: Some(writes),
                ..Load::default()
            };
            let queue = tuning.ping_interval * stalled_for.unwrap_or(0) / 2;
            congestion.review(
                queue,
                load,
                &tuning,
                Moment(0) + tuning.ping_interval * turn,
            );
            assert!(congestion.spacing() <= tuning.lag_for(Response::RefuseNewcomersForSpacing));
        }
    }

    /// 3,000 players on four gateways, in the state that `upset` gives for each round of pings: the queue, and whether
    /// it is the node that was held up. Returns the longest and the last spacing of the last 40 s of a minute.
    fn play_late(start: Duration, upset: impl Fn(u32) -> (u32, bool)) -> (Duration, Duration) {
        let (tuning, mut writes, mut longest) = (Tuning::default(), 0.0, Duration::ZERO);
        let mut congestion = Congestion {
            spacing: start,
            ..Congestion::default()
        };
        for turn in 0..3000 {
            let spacing_s = congestion.applied().as_secs_f64().max(1.0 / 30.0);
            writes += 3000.0 * (2.0 + 1.0 / spacing_s) / 50.0;
            let (queue_ms, was_held_up) = upset(turn);
            let load = Load {
                is_late: true,
                is_losing: was_held_up && turn % 50 < 20,
                was_held_up,
                has_idle_cores: false,
                gateways: 4,
                writes: Some(writes as u64),
            };
            let queue = Duration::from_millis(queue_ms.into());
            congestion.review(
                queue,
                load,
                &tuning,
                Moment(0) + tuning.ping_interval * turn,
            );
            longest = longest.max(congestion.spacing() * u32::from(turn >= 1000));
        }
        (longest, congestion.spacing())
    }

    #[test]
    fn neither_its_own_pauses_nor_its_peers_make_a_node_shut_newcomers_out() {
        let refusing = Tuning::default().lag_for(Response::RefuseNewcomersForSpacing);
        let own = play_late(Duration::ZERO, |_| (150, true));
        let peers = play_late(Duration::ZERO, |turn| {
            (150 * u32::from(turn % 50 < 14), false)
        });
        let after_a_queue = play_late(MAX_WRITE_SPACING, |_| (0, false));

        for (longest, last) in [own, peers, after_a_queue] {
            assert!(
                longest <= refusing && !last.is_zero(),
                "{longest:?} {last:?}"
            );
        }
    }

    #[test]
    fn a_peer_that_stutters_is_no_witness_of_a_queue() {
        let (short, long) = (Duration::from_millis(50), Duration::from_millis(300));
        let (sound, stuttering) = ((short, false), (long, true));
        assert_eq!(own_queue(vec![sound], false), short);
        assert_eq!(own_queue(vec![stuttering], false), Duration::ZERO);
        assert_eq!(own_queue(vec![stuttering, sound], false), Duration::ZERO);
        assert_eq!(own_queue(vec![stuttering, sound], true), short);
        assert_eq!(own_queue(vec![stuttering, sound, sound], false), short);
    }

    #[test]
    fn lateness_does_not_slow_writes_that_are_few_already() {
        let (mut congestion, tuning) = (Congestion::default(), Tuning::default());
        for turn in 0..500 {
            let load = Load {
                is_late: true,
                gateways: 4,
                writes: Some(u64::from(turn) * 400),
                ..Load::default()
            };
            let now = Moment(0) + tuning.ping_interval * turn;
            assert_eq!(congestion.review(Duration::ZERO, load, &tuning, now), None);
        }
    }

    /// A node lags twice as its players arrive, and then has idle cores for eight seconds. Returns its spacing then.
    fn spacing_once_cores_idle(loses_packets: bool, stays_late: bool) -> Duration {
        let (mut congestion, tuning, mut writes) = (Congestion::default(), Tuning::default(), 0.0);
        for turn in 0..850 {
            let spacing_s = congestion.applied().as_secs_f64().max(1.0 / 30.0);
            writes += f64::from(3000 + turn * 10) * (2.0 + 1.0 / spacing_s) / 50.0;
            let lags = (100..110).contains(&turn) || (400..410).contains(&turn);
            let has_idle_cores = turn >= 450;
            let load = Load {
                is_late: lags || has_idle_cores && stays_late,
                is_losing: lags && loses_packets,
                has_idle_cores,
                gateways: 4,
                writes: Some(writes as u64),
                ..Load::default()
            };
            let now = Moment(0) + tuning.ping_interval * turn;
            congestion.review(Duration::ZERO, load, &tuning, now);
            assert!(turn != 449 || !congestion.spacing().is_zero());
        }
        congestion.spacing()
    }

    #[test]
    fn idle_cores_end_the_spacing_that_lateness_called_for_but_not_the_networks() {
        assert_eq!(spacing_once_cores_idle(false, false), Duration::ZERO);
        assert_eq!(spacing_once_cores_idle(false, true), Duration::ZERO);
        assert!(spacing_once_cores_idle(true, false) > Duration::ZERO);
    }

    #[test]
    fn hiccups_that_are_not_of_a_nodes_making_do_not_add_up() {
        let outcome = play(|_| 20_000.0, |turn| turn % 150 == 0);
        assert!(outcome.used > 0.6, "{outcome:?}");
    }
}
