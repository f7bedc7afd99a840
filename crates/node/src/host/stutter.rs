//! Whether this process keeps being held up, as under a container's quota or beside a noisy neighbour.
//!
//! Each hold-up is too short for a peer's time-out, but a primary's delays every player. Pings are due at known
//! moments, so how late they leave shows what share of its time the process is losing.

use std::time::Duration;

use reprise_types::Moment;

const WINDOW: Duration = Duration::from_secs(1);
/// A node stutters once it has lost over one part in this many of each of several windows in a row.
const BAD_SHARE: u32 = 4;
const BAD_WINDOWS: u32 = 3;
/// It stays unfit for this long, since giving up its worlds may be all that has cured it.
const UNFIT_FOR: Duration = Duration::from_secs(10);
/// No peer gives way to it for as long. That grows by this factor with each relapse, up to the second, so that load
/// which follows the primary does not go round and round.
const RELAPSE_FACTOR: u32 = 4;
const SUSPECT_FOR: Duration = Duration::from_secs(120);
/// The process is late while its pings leave this late, on average over about so many. None counts for more than the third.
const LATENESS: Duration = Duration::from_millis(4);
const AVERAGED_PINGS: u32 = 16;
const LONGEST_COUNTED: Duration = Duration::from_millis(15);
/// A ping that is later than that shows in the round trips for this long.
const HOLD_UP_ECHO: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Stutter {
    lateness: Duration,
    held_up_at: Option<Moment>,
    window_began: Option<Moment>,
    lost: Duration,
    bad_windows: u32,
    stuttered_at: Option<Moment>,
    /// How long it is suspect for after that.
    suspicion: Duration,
    is_outpaced: bool,
    outpaced_at: Option<Moment>,
}

impl Stutter {
    /// Pings that were `due` leave `now`. Hold-ups that most peers share are no reason for an election.
    pub(crate) fn observe(
        &mut self,
        due: Moment,
        now: Moment,
        has_steady_peer: impl FnOnce() -> bool,
    ) {
        self.lost += now.since(due);
        if now.since(due) > LONGEST_COUNTED {
            self.held_up_at = Some(now);
        }
        self.lateness = (self.lateness * (AVERAGED_PINGS - 1)
            + now.since(due).min(LONGEST_COUNTED))
            / AVERAGED_PINGS;
        let length = now.since(*self.window_began.get_or_insert(now));
        if length >= WINDOW {
            let is_bad = std::mem::take(&mut self.lost) > length / BAD_SHARE;
            self.bad_windows = if is_bad {
                self.bad_windows.saturating_add(1)
            } else {
                0
            };
            self.window_began = Some(now);
            if self.bad_windows >= BAD_WINDOWS {
                self.on_stutter(now);
            }
        }
        // Each change of mind wakes every copy, here and on its peers. So it holds for as long as the stutter does.
        self.is_outpaced =
            self.has_stuttered_within(UNFIT_FOR, now) && (self.is_outpaced || has_steady_peer());
        self.outpaced_at = self.is_outpaced.then_some(now).or(self.outpaced_at);
    }

    fn on_stutter(&mut self, now: Moment) {
        if !self.has_stuttered_within(self.suspicion + SUSPECT_FOR, now) {
            self.suspicion = UNFIT_FOR;
        } else if !self.has_stuttered_within(UNFIT_FOR, now) {
            self.suspicion = (self.suspicion * RELAPSE_FACTOR).min(SUSPECT_FOR);
        }
        self.stuttered_at = Some(now);
    }

    /// Whether it has been held up again and again in the last moments, so that it should do less.
    pub(crate) fn is_late(&self) -> bool {
        self.lateness > LATENESS
    }

    /// Whether its own hold-up may be what has made its latest pings slow.
    pub(crate) fn was_held_up(&self, now: Moment) -> bool {
        self.held_up_at.is_some_and(|it| now < it + HOLD_UP_ECHO)
    }

    /// Whether a peer would make a better primary.
    pub(crate) fn is_outpaced(&self) -> bool {
        self.is_outpaced
    }

    /// Whether it should be given no more worlds to lead. Hold-ups that most peers share are no reason, or the leads
    /// of a busy fleet would never be evened out.
    pub(crate) fn is_struggling(&self, has_steady_peer: bool, now: Moment) -> bool {
        self.bad_windows > 0 && has_steady_peer
            || self.outpaced_at.is_some_and(|it| now < it + SUSPECT_FOR)
    }

    pub(crate) fn is_steady(&self, now: Moment) -> bool {
        self.bad_windows == 0 && !self.has_stuttered_within(self.suspicion, now)
    }

    fn has_stuttered_within(&self, span: Duration, now: Moment) -> bool {
        self.stuttered_at.is_some_and(|it| now < it + span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Process(Stutter, Moment);

    impl Process {
        /// Sends so many rounds of pings, each so late, and returns whether the process then gives way.
        fn run(&mut self, rounds: u32, late_ms: u64, has_steady_peer: bool) -> bool {
            for _ in 0..rounds {
                let due = self.1 + Duration::from_millis(20);
                self.1 = due + Duration::from_millis(late_ms);
                self.0.observe(due, self.1, || has_steady_peer);
            }
            self.0.is_outpaced()
        }
    }

    #[test]
    fn a_process_that_keeps_stopping_gives_way_and_is_slow_to_be_trusted_again() {
        let mut process = Process::default();
        for (suspect_s, calm_s) in [(10, 0), (40, 0), (120, 0), (120, 130), (10, 0)] {
            assert!(process.run(90, 30, true));
            assert!(process.run(100, 0, true));
            process.run((suspect_s - 4) * 50, 0, true);
            assert!(!process.0.is_steady(process.1));
            assert!(!process.run((3 + calm_s) * 50, 0, true));
            assert!(process.0.is_steady(process.1));
        }
    }

    #[test]
    fn a_process_that_has_given_way_keeps_to_it_while_its_peers_waver() {
        let mut process = Process::default();
        assert!(process.run(70, 30, true) && process.run(1000, 30, false));
        assert!(!process.run(1000, 0, false));
    }

    #[test]
    fn only_a_stutter_that_its_peers_do_not_share_keeps_leads_from_a_node() {
        for has_steady_peer in [false, true] {
            let mut process = Process::default();
            for (rounds, late_ms) in [(70, 30), (1000, 0)] {
                process.run(rounds, late_ms, has_steady_peer);
                let is_struggling = process.0.is_struggling(has_steady_peer, process.1);
                assert_eq!(is_struggling, has_steady_peer);
            }
        }
    }

    #[test]
    fn a_process_is_late_long_before_it_gives_way_but_not_for_one_pause() {
        let mut process = Process::default();
        process.run(1, 1000, true);
        assert!(!process.0.is_late());
        assert!(!process.run(15, 10, true) && process.0.is_late());
        process.run(15, 1, true);
        assert!(!process.0.is_late());
    }

    #[test]
    fn one_long_pause_a_busy_thread_and_a_stutter_that_all_share_cause_no_election() {
        let mut process = Process::default();
        assert!(!process.run(1000, 5, true));
        assert!(!process.run(1, 60_000, true));
        assert!(!process.run(1000, 30, false));
    }
}
