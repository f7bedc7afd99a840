//! Keeping a leap of this node's calendar out of the worlds' time, which could never be taken back.
//!
//! A calendar that is right keeps a fixed lead over the steady clock. If that lead grows by more than
//! [`MAX_STEP`], then the calendar is wrong now or was wrong before, and the node cannot tell which. So it
//! withholds the leap: it goes on reading the steady clock plus the old lead, and rings an alarm. That ends
//! when the calendar comes back, when most peers already read the new time, or when an operator accepts it.
//!
//! A process takes over the old lead from the one before it, but after a reboot there is none. So a calendar is
//! *settled*, and may step a world over an outage, only once the process has run for [`SETTLING_TIME`]. If it
//! tells of a longer outage than a node takes on trust, it settles only once a peer or an operator has confirmed it.
//! A node on an empty disk counts its outage from the directory's last entry, and does not settle alone before it has that.

use std::time::Duration;

use reprise_actor::{CrashRecord, Leads, Now};
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, Timestamp};
use serde::{Deserialize, Serialize};

/// The furthest that a calendar may step forward on its own word, in one [`STEP_WINDOW`].
pub(crate) const MAX_STEP: Duration = Duration::from_secs(60);
/// A calendar that has stepped back may return to where it was for at least this long.
const STEP_WINDOW: Duration = Duration::from_secs(3600);
/// A calendar that is wrong as its process starts does no harm if it is put right within this time.
/// It is less than a request waits, so a write that comes as a cluster starts is late, and does not fail.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(4);

/// One slow calendar holds a step back for this long at most.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// How far a node trusts its own calendar. Its pings carry this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trust {
    /// How much of the calendar's reading is a leap that has not been accepted.
    pub withheld: Duration,
    pub is_settled: bool,
}

/// What a calendar reads, without the leap that is withheld.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reading {
    pub time: Timestamp,
    pub is_settled: bool,
}

impl Trust {
    pub(crate) fn reading(self, calendar: Timestamp) -> Reading {
        Reading {
            time: calendar - self.withheld,
            is_settled: self.is_settled,
        }
    }
}

/// This node's calendar. Each lead is kept as the time at which the steady clock read zero.
pub(crate) struct VettedCalendar {
    /// A lead is accepted if it is at most [`MAX_STEP`] beyond this one.
    baseline: Timestamp,
    /// The lead that was last accepted.
    accepted: Timestamp,
    /// The greatest that was accepted in this window, which is the next window's baseline.
    greatest: Timestamp,
    window_ends_at: Moment,
    is_settled: bool,
    /// The greatest lead that this calendar and every peer's in reach had come to at one time.
    /// It is `None` until a settled peer has been heard, since a node that is alone has only its own word.
    undisputed: Option<Timestamp>,
    /// After a reboot, the outage that it must not exceed in order to settle by itself.
    outage_limit: Option<OutageLimit>,
    pub disagreement: Disagreement,
}

#[derive(Clone, Copy)]
struct OutageLimit {
    /// The lead that the calendar would have if the node had not been off at all. It is `None` until something says.
    unbroken: Option<Timestamp>,
    /// Whether that goes by the directory, since the node has no note of when it last ran.
    follows_directory: bool,
    longest: Duration,
}

/// For how long some calendars within reach have been over [`MAX_STEP`] apart. The count runs back while they agree, so
/// it outlasts a peer's restart. It is the node's and not a world's, and a process takes it over with the leads.
#[derive(Clone, Copy)]
pub(crate) struct Disagreement {
    count: Duration,
    counted_at: Moment,
}

impl Disagreement {
    /// Whether calendars that are wrong have had their time to be put right.
    pub(crate) fn has_lasted(&self) -> bool {
        self.count >= STEP_TIMEOUT
    }

    pub(crate) fn observe(&mut self, readings: impl Iterator<Item = Reading>, now: Moment) {
        let extremes = readings.map(|it| (it.time, it.time));
        let extremes = extremes.reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)));
        // A process that was frozen has seen nothing meanwhile.
        let passed = now.since(std::mem::replace(&mut self.counted_at, now));
        let passed = passed.min(SETTLING_TIME);
        self.count = match extremes.is_some_and(|it| it.1.since(it.0) > MAX_STEP) {
            true => (self.count + passed).min(STEP_TIMEOUT * 2),
            false => self.count.saturating_sub(passed),
        };
    }
}

impl VettedCalendar {
    pub(crate) fn new(now: Now, inherited: Option<Leads>) -> Self {
        let inherited = inherited.filter(|_| !planted("restart-accepts-a-leap"));
        let accepted = inherited.map_or(lead(now), |it| it.accepted);
        Self {
            baseline: inherited.map_or(accepted, |it| it.baseline),
            accepted,
            greatest: accepted,
            window_ends_at: now.steady + SETTLING_TIME,
            is_settled: false,
            undisputed: None,
            outage_limit: None,
            disagreement: Disagreement {
                count: inherited.map_or(Duration::ZERO, |it| it.disagreement),
                counted_at: now.steady,
            },
        }
    }

    /// The calendar of a process that is starting. With no leads to inherit, it goes by when the node last ran.
    pub(crate) fn resume(now: Now, record: &dyn CrashRecord, max_outage: Option<Duration>) -> Self {
        let inherited = record.leads();
        let is_reboot = inherited.is_none() && !planted("trust-any-outage");
        let last_time = record.last_time();
        let is_trusting = last_time.is_none() && planted("empty-disk-trusts-any-outage");
        let limit = |longest| OutageLimit {
            unbroken: last_time.map(|wall| lead(Now { wall, ..now })),
            follows_directory: last_time.is_none(),
            longest,
        };
        Self {
            outage_limit: max_outage.filter(|_| is_reboot && !is_trusting).map(limit),
            ..Self::new(now, inherited)
        }
    }

    /// Takes the time of the last entry in this node's copy of the directory, which logs one at least every hour.
    pub(crate) fn observe_directory(&mut self, now: Now, wall: Timestamp) {
        if let Some(limit) = self.outage_limit.as_mut().filter(|it| it.follows_directory) {
            limit.unbroken = (wall > Timestamp(0)).then(|| lead(Now { wall, ..now }));
        }
    }

    /// The outage that the calendar tells of, if that is all that keeps it from settling.
    pub(crate) fn unconfirmed_outage(&self, now: Now) -> Option<Duration> {
        let limit = self.limit_in_force(now)?;
        // A leap that the steady clock has seen is no outage, and must stay withheld.
        let vetted = lead(now) - self.trust(now).withheld;
        Some(vetted.since(limit.unbroken?)).filter(|it| *it > limit.longest)
    }

    fn limit_in_force(&self, now: Now) -> Option<OutageLimit> {
        (self.outage_limit).filter(|_| now.steady >= self.window_ends_at)
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.is_settled || planted("trust-a-new-calendar")
    }

    /// What the next process may take over. A calendar that has not settled is no evidence for it.
    pub(crate) fn settled_leads(&self) -> Option<Leads> {
        self.is_settled.then_some(Leads {
            baseline: self.baseline,
            accepted: self.accepted,
            disagreement: self.disagreement.count,
        })
    }

    pub(crate) fn trust(&self, now: Now) -> Trust {
        let is_leap = lead(now).since(self.baseline) > MAX_STEP && !planted("follow-every-leap");
        Trust {
            withheld: match is_leap {
                true => lead(now).since(self.accepted),
                false => Duration::ZERO,
            },
            is_settled: self.is_settled(),
        }
    }

    /// How much of the calendar's reading waits for an operator's word, be it a leap or an outage.
    pub(crate) fn doubted(&self, now: Now) -> Duration {
        (self.unconfirmed_outage(now)).unwrap_or(self.trust(now).withheld)
    }

    pub(crate) fn read(&self, now: Now) -> Reading {
        self.trust(now).reading(now.wall)
    }

    /// Takes the calendar's present reading.
    pub(crate) fn observe(&mut self, now: Now, mut peers: impl Iterator<Item = Reading>) {
        let agrees = |it: Reading| now.wall.since(it.time).max(it.time.since(now.wall)) <= MAX_STEP;
        let is_long = self.unconfirmed_outage(now).is_some();
        let is_unknown = self
            .limit_in_force(now)
            .is_some_and(|it| it.unbroken.is_none());
        if (is_long || is_unknown) && !peers.any(|it| it.is_settled && agrees(it)) {
            if is_long {
                reached("node: a long outage waits to be confirmed");
            }
            // The calendar has no evidence, so whatever it is set to meanwhile is no leap.
            return (self.baseline, self.accepted) = (lead(now), lead(now));
        }
        if self.trust(now).withheld.is_zero() {
            self.accepted = lead(now);
            self.greatest = self.greatest.max(self.accepted);
            self.forget_disputed_leads(now, peers);
        } else if is_confirmed(now.wall, peers) {
            reached("node: peers confirm a calendar's leap");
            self.accept(now);
        }

        if now.steady >= self.window_ends_at {
            // What the calendar read before it had settled is no evidence for a later leap.
            self.baseline = match self.is_settled {
                true => self.greatest,
                false => self.accepted,
            };
            (self.greatest, self.is_settled, self.outage_limit) = (self.accepted, true, None);
            self.window_ends_at = now.steady + STEP_WINDOW;
        }
    }

    /// A calendar may return only to a lead that every calendar in reach had come to. That is also what a
    /// world needs in order to step, so a return takes no world further than it could already have gone.
    fn forget_disputed_leads(&mut self, now: Now, peers: impl Iterator<Item = Reading>) {
        // A calendar that has not settled vouches for nothing, but it does hold a world back.
        let (wall, has_witness) = peers.fold((now.wall, false), |(wall, has_witness), peer| {
            (wall.min(peer.time), has_witness || peer.is_settled)
        });
        if has_witness {
            let undisputed = self.undisputed.get_or_insert(Timestamp(0));
            if self.is_settled {
                *undisputed = lead(Now { wall, ..now }).max(*undisputed);
            }
        }
        if let Some(undisputed) = self.undisputed.filter(|_| self.is_settled) {
            let furthest = undisputed.max(self.accepted);
            self.baseline = self.baseline.min(furthest);
            self.greatest = self.greatest.min(furthest);
        }
    }

    /// Takes the calendar to be right, whatever it read before.
    pub(crate) fn accept(&mut self, now: Now) {
        *self = Self {
            window_ends_at: now.steady + STEP_WINDOW,
            is_settled: true,
            undisputed: Some(lead(now)),
            disagreement: self.disagreement,
            ..Self::new(now, None)
        };
    }
}

fn lead(now: Now) -> Timestamp {
    now.wall - now.steady.since(Moment(0))
}

/// Whether a majority of the nodes, among which this one does not agree, already read about this time.
fn is_confirmed(time: Timestamp, peers: impl Iterator<Item = Reading>) -> bool {
    let (mut nodes, mut agreeing) = (1, 0);
    for peer in peers {
        nodes += 1;
        agreeing += usize::from(peer.is_settled && time.since(peer.time) <= MAX_STEP);
    }
    agreeing > nodes / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1_800_000_000_000_000);
    const DAY: i64 = 86_400;

    /// A node that looks at its calendar once a second.
    struct Node {
        calendar: VettedCalendar,
        now: Now,
        /// By how many seconds each peer's reading is ahead, and whether it is settled.
        peers: Vec<(i64, bool)>,
    }

    fn time(steady: Moment, error_s: i64) -> Timestamp {
        Timestamp(START.0 + steady.0 + error_s * 1_000_000)
    }

    impl Node {
        fn start(error_s: i64) -> Self {
            let (steady, wall) = (Moment(0), time(Moment(0), error_s));
            let now = Now { steady, wall };
            let (calendar, peers) = (VettedCalendar::new(now, None), Vec::new());
            Self {
                calendar,
                now,
                peers,
            }
        }

        fn settled(error_s: i64) -> Self {
            let mut node = Self::start(error_s);
            node.run(4, error_s);
            node
        }

        /// Returns by how many seconds the vetted reading is ahead at the end.
        fn run(&mut self, seconds: u32, error_s: i64) -> i64 {
            for _ in 0..seconds {
                let steady = self.now.steady + Duration::from_secs(1);
                let wall = time(steady, error_s);
                let peers = self.peers.iter().map(|&(error_s, is_settled)| Reading {
                    time: time(steady, error_s),
                    is_settled,
                });
                self.now = Now { steady, wall };
                self.calendar.observe(self.now, peers);
            }
            (self.calendar.read(self.now).time.0 - time(self.now.steady, 0).0) / 1_000_000
        }

        /// One that last ran at the start, and boots with this error.
        fn rebooted(error_s: i64) -> Self {
            let mut node = Self::start(error_s);
            node.calendar.outage_limit = Some(OutageLimit {
                unbroken: Some(START),
                follows_directory: false,
                longest: Duration::from_secs(DAY.cast_unsigned()),
            });
            node
        }

        /// One that boots with this error on an empty disk.
        fn wiped(error_s: i64) -> Self {
            let mut node = Self::rebooted(error_s);
            let limit = node.calendar.outage_limit.as_mut().unwrap();
            (limit.unbroken, limit.follows_directory) = (None, true);
            node
        }

        fn restart(&mut self, error_s: i64) {
            self.now.wall = time(self.now.steady, error_s);
            self.calendar = VettedCalendar::new(self.now, self.calendar.settled_leads());
        }

        fn withheld_s(&self) -> i64 {
            self.calendar.trust(self.now).withheld.as_secs() as i64
        }
    }

    #[test]
    fn an_outage_of_under_a_day_is_taken_on_trust() {
        let mut node = Node::rebooted(DAY - 1);
        node.run(4, DAY - 1);
        assert!(node.calendar.is_settled());
    }

    #[test]
    fn a_longer_one_waits_for_an_operator_a_settled_peer_or_the_clock_to_be_set() {
        let remedies: [fn(&mut Node) -> i64; 3] = [
            |node| {
                node.calendar.accept(node.now);
                2 * DAY
            },
            |node| {
                node.peers.push((2 * DAY, true));
                2 * DAY
            },
            |_| 0,
        ];
        for remedy in remedies {
            let mut node = Node::rebooted(2 * DAY);
            node.peers = vec![(2 * DAY, false), (0, true)];
            node.run(10_000, 2 * DAY);
            assert_eq!(node.calendar.settled_leads(), None);
            assert!(node.calendar.unconfirmed_outage(node.now).is_some());

            let error_s = remedy(&mut node);

            assert_eq!(node.run(1, error_s), error_s);
            assert!(node.calendar.is_settled());
            assert_eq!(node.calendar.unconfirmed_outage(node.now), None);
        }
    }

    #[test]
    fn an_empty_disk_settles_only_on_the_word_of_the_directory_or_a_settled_peer() {
        let waiting = || {
            let mut node = Node::wiped(2 * DAY);
            node.peers = vec![(2 * DAY, false)];
            node.calendar.observe_directory(node.now, Timestamp(0));
            node.run(100, 2 * DAY);
            assert!(!node.calendar.is_settled() && node.calendar.doubted(node.now).is_zero());
            node.calendar.observe_directory(node.now, START);
            node.run(100, 2 * DAY);
            assert!(!node.calendar.is_settled() && !node.calendar.doubted(node.now).is_zero());
            node
        };
        let (mut caught_up, mut confirmed) = (waiting(), waiting());

        let recently = caught_up.now.wall - Duration::from_secs(3600);
        (caught_up.calendar).observe_directory(caught_up.now, recently);
        confirmed.peers.push((2 * DAY, true));

        for mut node in [caught_up, confirmed] {
            assert_eq!(node.run(1, 2 * DAY), 2 * DAY);
            assert!(node.calendar.is_settled());
        }
    }

    #[test]
    fn a_leap_before_a_new_node_has_settled_is_withheld_and_is_no_outage() {
        let mut node = Node::wiped(0);
        node.calendar.observe_directory(node.now, START);
        node.run(1, 0);

        assert_eq!((node.run(10, 2 * DAY), node.withheld_s()), (0, 2 * DAY));
        assert!(node.calendar.is_settled());
    }

    #[test]
    fn the_minute_of_a_slow_calendar_outlasts_restarts_and_ends_once_all_agree() {
        let mut node = Node::settled(0);
        let run = |node: &mut Node, seconds, errors_s: &[i64]| {
            for _ in 0..seconds {
                node.run(1, 0);
                let readings = errors_s.iter().map(|&it| Reading {
                    time: time(node.now.steady, it),
                    is_settled: true,
                });
                node.calendar
                    .disagreement
                    .observe(readings, node.now.steady);
            }
            node.calendar.disagreement.has_lasted()
        };

        assert!(!run(&mut node, 50, &[0, 0, -3600]));
        assert!(run(&mut node, 50, &[0, 0, -3600]));
        node.restart(0);
        assert!(run(&mut node, 10, &[0, 0]));
        assert!(!run(&mut node, 60, &[0, 0, 0]));
    }

    #[test]
    fn a_leap_is_withheld_for_as_long_as_it_lasts() {
        let mut node = Node::settled(0);
        assert_eq!((node.run(10_000, DAY), node.withheld_s()), (0, DAY));
        assert_eq!((node.run(1, 0), node.withheld_s()), (0, 0));
    }

    #[test]
    fn a_restart_accepts_no_leap_and_forgets_no_operators_word() {
        let mut node = Node::settled(0);
        for _ in 0..2 {
            node.restart(DAY);
            assert_eq!((node.run(10_000, DAY), node.withheld_s()), (0, DAY));
        }
        node.calendar.accept(node.now);
        node.restart(DAY);
        assert_eq!(node.run(1, DAY), DAY);
    }

    #[test]
    fn a_calendar_that_was_behind_for_a_while_may_come_back_during_a_restart() {
        for mut node in [Node::settled(0), Node::start(-DAY)] {
            node.run(2, -DAY);
            node.restart(0);
            assert_eq!(node.run(10, 0), 0);
        }
    }

    #[test]
    fn a_leap_is_withheld_before_it_has_been_observed() {
        let node = Node::settled(0);
        let wall = time(node.now.steady, DAY);
        let reading = node.calendar.read(Now { wall, ..node.now });
        assert_eq!(reading.time, node.now.wall);
    }

    #[test]
    fn small_steps_are_followed_but_add_up_to_only_a_minute_in_an_hour() {
        let mut node = Node::settled(0);
        let ahead = [30, 60, 90, 120].map(|error_s| node.run(1, error_s));
        assert_eq!(ahead, [30, 60, 60, 60]);
        assert_eq!(node.run(3600, 120), 120);
    }

    #[test]
    fn a_calendar_that_was_behind_for_a_while_comes_back_by_itself() {
        let mut node = Node::settled(0);
        node.run(3590, 0);
        assert_eq!(node.run(3000, -DAY), -DAY);
        assert_eq!(node.run(1, 0), 0);
    }

    #[test]
    fn a_correction_waits_for_an_operator() {
        let mut node = Node::settled(-DAY);
        assert_eq!(node.run(100, 0), -DAY);
        node.calendar.accept(node.now);
        assert_eq!((node.run(1, 0), node.withheld_s()), (0, 0));
        assert_eq!(node.run(1, DAY), 0);
    }

    #[test]
    fn a_correction_needs_no_operator_if_most_nodes_were_right_all_along() {
        let mut node = Node::settled(-DAY);
        for too_few in [
            &[(0, true)][..],
            &[(0, true), (-DAY, true)],
            &[(0, true), (0, false)],
        ] {
            node.peers = too_few.to_vec();
            assert_eq!(node.run(1, 0), -DAY);
        }
        node.peers = vec![(0, true), (0, true)];
        assert_eq!(node.run(1, 0), 0);
    }

    #[test]
    fn a_calendar_that_was_alone_in_being_ahead_may_not_leap_there_again() {
        for (peers_at_first, peers_later) in [(2, 2), (2, 1), (2, 0), (1, 1), (1, 0)] {
            let mut node = Node::settled(DAY);
            node.peers = vec![(0, true); peers_at_first];
            node.run(2, DAY);
            node.peers.truncate(peers_later);
            // A peer that has just started has no say.
            node.peers.push((0, false));
            assert_eq!((node.run(2, DAY), node.run(1, 0)), (DAY, 0));
            assert_eq!((node.run(1, DAY), node.withheld_s()), (0, DAY));
        }
    }

    #[test]
    fn two_calendars_that_started_ahead_together_may_not_leap_there_again() {
        let mut node = Node::settled(DAY);
        node.peers = vec![(DAY, true), (0, true)];
        assert_eq!((node.run(2, DAY), node.run(1, 0)), (DAY, 0));
        assert_eq!((node.run(1, DAY), node.withheld_s()), (0, DAY));
    }

    #[test]
    fn nor_may_they_if_the_calendar_that_held_them_back_had_not_settled() {
        let mut node = Node::settled(DAY);
        node.peers = vec![(DAY, true), (0, false)];
        assert_eq!((node.run(2, DAY), node.run(1, 0)), (DAY, 0));
        assert_eq!((node.run(1, DAY), node.withheld_s()), (0, DAY));
    }

    #[test]
    fn a_calendar_that_was_put_right_in_stages_may_not_leap_back_to_any() {
        for (stages, peers_later) in [([DAY, DAY / 2, 0], 0), ([120, 60, 0], 2)] {
            let mut node = Node::settled(stages[0]);
            node.peers = vec![(0, true); 2];
            node.run(1, stages[0]);
            node.peers.truncate(peers_later);
            assert_eq!(stages.map(|error_s| node.run(1, error_s)), stages);
            assert_eq!(node.run(1, stages[1] + 1), 0);
        }
    }

    #[test]
    fn calendars_that_fell_behind_one_by_one_come_back_however_many_they_are() {
        for peers in 1..8 {
            let mut node = Node::settled(0);
            node.peers = vec![(0, true); peers];
            for peer in 0..peers {
                node.run(1, 0);
                node.peers[peer].0 = -DAY;
            }
            assert_eq!([0, -DAY, 0].map(|it| node.run(1, it)), [0, -DAY, 0]);
        }
    }

    #[test]
    fn calendars_that_fell_behind_together_come_back_by_themselves() {
        let mut node = Node::settled(0);
        node.peers = vec![(0, true), (0, true)];
        node.run(1, 0);
        node.peers = vec![(-DAY, true), (-DAY, true)];
        node.run(10, -DAY);
        assert_eq!(node.run(1, 0), 0);
    }

    #[test]
    fn a_calendar_that_was_wrong_as_it_started_is_not_settled_and_leaves_no_trace() {
        let mut node = Node::start(DAY);
        node.run(3, DAY);
        assert!(!node.calendar.is_settled());
        assert_eq!(node.run(1, 0), 0);
        assert!(node.calendar.is_settled());
        assert_eq!(node.run(1, DAY), 0);
    }
}
