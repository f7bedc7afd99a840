//! When each world of a rollout is published to, and when it is looked at. It is given the time, and does no I/O.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Unless the sizes are given, each stage is this many times as large as the last.
const GROWTH: usize = 4;
/// A copy that restarts has lost some of its log, so the log of a world in play is read throughout its soak.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How many of a stage's idle worlds are looked at again in that time.
const IDLE_LOOKS: usize = 16;

/// The size of the stage with this number, from 0. The last of the given sizes repeats.
pub(super) fn stage_size(given: &[u32], number: usize) -> usize {
    match given.get(number).or(given.last()) {
        Some(&size) => size as usize,
        None => GROWTH.saturating_pow(number as u32),
    }
}

/// Spaces out the requests that wake worlds. Time that went unused is not made up for.
pub(super) struct Pace {
    gap: Duration,
    next_at: Instant,
}

impl Pace {
    pub(super) fn new(per_second: u32, now: Instant) -> Self {
        Self {
            gap: Duration::from_secs(1) / per_second,
            next_at: now,
        }
    }

    /// Takes the first free turn, and says when that is.
    pub(super) fn book(&mut self, now: Instant) -> Instant {
        let turn = self.next_at.max(now);
        self.next_at = turn + self.gap;
        turn
    }
}

/// A world that has the new module, and is soaking.
#[derive(Clone, Copy, Debug)]
pub(super) struct Watch {
    /// Its place in the stage.
    pub world: usize,
    pub switched_at: u64,
    /// Its log has been read up to this position.
    pub read: u64,
    ends_at: Instant,
}

#[derive(Debug)]
pub(super) enum Next {
    Publish(usize),
    Look(Watch),
    /// Until then, or until a task ends.
    Wait(Option<Instant>),
    Done,
}

/// How a task ended.
pub(super) enum Outcome {
    /// The world has the module, from this position.
    Switched(usize, u64),
    /// Its log has no error from `began` up to this position.
    Healthy {
        watch: Watch,
        began: Instant,
        position: u64,
    },
    /// It was a match, and has ended.
    Expired,
    Failed,
}

/// One stage. Its worlds soak while the rest are published to, so a failure stops even a large one part of the way.
pub(super) struct Schedule {
    size: usize,
    /// No stage waits for the last one's soak.
    is_last: bool,
    soak: Duration,
    pace: Pace,
    /// How many of its worlds have been begun, which are the first.
    pub begun: usize,
    /// Whether any has lasted to the end of its soak.
    pub has_survivors: bool,
    has_failed: bool,
    running: usize,
    looks: BTreeMap<(Instant, usize), Watch>,
}

impl Schedule {
    pub(super) fn new(size: usize, is_last: bool, soak: Duration, pace: Pace) -> Self {
        Self {
            size,
            is_last,
            soak,
            pace,
            begun: 0,
            has_survivors: false,
            has_failed: false,
            running: 0,
            looks: BTreeMap::new(),
        }
    }

    /// Looks come first, so the rollout never runs further ahead than it can watch.
    pub(super) fn next(&mut self, now: Instant) -> Next {
        let has_more = self.begun < self.size;
        if self.has_failed || self.is_last && !has_more {
            return Next::Done;
        }
        if let Some(look) = self.looks.first_entry().filter(|it| it.key().0 <= now) {
            self.running += 1;
            return Next::Look(look.remove());
        }
        if has_more && self.pace.next_at <= now {
            self.pace.book(now);
            (self.begun, self.running) = (self.begun + 1, self.running + 1);
            return Next::Publish(self.begun - 1);
        }
        let look_at = self.looks.keys().next().map(|it| it.0);
        let publish_at = has_more.then_some(self.pace.next_at);
        match look_at.into_iter().chain(publish_at).min() {
            None if self.running == 0 => Next::Done,
            until => Next::Wait(until),
        }
    }

    pub(super) fn on_ended(&mut self, outcome: Outcome, now: Instant) {
        self.running -= 1;
        match outcome {
            Outcome::Switched(world, switched_at) => {
                let watch = Watch {
                    world,
                    switched_at,
                    read: switched_at.saturating_sub(1),
                    ends_at: now + self.soak,
                };
                self.look_at(now + LOOK_INTERVAL, watch);
            }
            Outcome::Healthy { watch, began, .. } if began >= watch.ends_at => {
                self.has_survivors = true;
            }
            Outcome::Healthy {
                watch, position, ..
            } => {
                let intervals = match position > watch.read.max(watch.switched_at) {
                    true => 1,
                    false => self.size.div_ceil(IDLE_LOOKS) as u32,
                };
                let read = position.max(watch.read);
                self.look_at(now + LOOK_INTERVAL * intervals, Watch { read, ..watch });
            }
            Outcome::Expired => {}
            Outcome::Failed => self.has_failed = true,
        }
    }

    fn look_at(&mut self, time: Instant, watch: Watch) {
        self.looks
            .insert((time.min(watch.ends_at), watch.world), watch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOAK: Duration = Duration::from_secs(10);
    const RATE: u32 = 100;
    const JOBS: usize = 32;
    const TASK: Duration = Duration::from_millis(60);

    /// When each world was published to, and when it was looked at.
    type History = Vec<(Instant, Vec<Instant>)>;

    /// Runs a stage on a clock of its own. `look` gives a world's position, or nothing if it has logged an error.
    fn run(
        size: usize,
        is_last: bool,
        now: &mut Instant,
        look: impl Fn(&Watch) -> Option<u64>,
    ) -> History {
        let mut schedule = Schedule::new(size, is_last, SOAK, Pace::new(RATE, *now));
        let (mut history, mut running) = (History::new(), Vec::<(Instant, Outcome)>::new());
        loop {
            for (_, outcome) in running.extract_if(.., |it| it.0 <= *now) {
                schedule.on_ended(outcome, *now);
            }
            let next = match running.len() < JOBS {
                true => schedule.next(*now),
                false => Next::Wait(None),
            };
            let outcome = match next {
                Next::Publish(world) => {
                    history.push((*now, Vec::new()));
                    Outcome::Switched(world, 5)
                }
                Next::Look(watch) => {
                    history[watch.world].1.push(*now);
                    look(&watch).map_or(Outcome::Failed, |position| Outcome::Healthy {
                        watch,
                        began: *now,
                        position,
                    })
                }
                Next::Wait(until) => {
                    *now = running.iter().map(|it| it.0).chain(until).min().unwrap();
                    continue;
                }
                Next::Done => return history,
            };
            running.push((*now + TASK, outcome));
        }
    }

    #[test]
    fn stages_grow_unless_their_sizes_are_given() {
        let sizes = |given| [0, 1, 2, 3, 40].map(|it| stage_size(given, it));
        assert_eq!(sizes(&[]), [1, 4, 16, 64, usize::MAX]);
        assert_eq!(sizes(&[2, 10]), [2, 10, 10, 10, 10]);
    }

    #[test]
    fn twenty_thousand_worlds_take_under_five_minutes_and_none_is_woken_ahead_of_the_pace() {
        let began = Instant::now();
        let (mut now, mut history) = (began, History::new());
        let one_in_ten_is_played =
            |it: &Watch| Some(it.read.max(5) + u64::from(it.world.is_multiple_of(10)));
        for number in 0.. {
            let left = 20_000 - history.len();
            let size = stage_size(&[], number).min(left);
            history.extend(run(size, size == left, &mut now, one_in_ten_is_played));
            if size == left {
                break;
            }
        }

        assert_eq!(history.len(), 20_000);
        assert!(now - began < Duration::from_secs(300));
        let gap = Duration::from_secs(1) / RATE;
        assert!(history.windows(2).all(|it| it[1].0 - it[0].0 >= gap));
    }

    #[test]
    fn every_world_soaks_in_full_and_one_in_play_is_looked_at_throughout() {
        let is_played = |it: &Watch| Some(it.read.max(5) + u64::from(it.world == 7));
        let history = run(1000, false, &mut Instant::now(), is_played);

        for (world, (published_at, looks)) in history.iter().enumerate() {
            assert!(*looks.last().unwrap() >= *published_at + TASK + SOAK);
            assert_eq!(looks.len(), if world == 7 { 10 } else { 2 });
        }
    }

    #[test]
    fn an_error_stops_even_the_last_stage_part_of_the_way() {
        let fails = |it: &Watch| (it.world != 500).then_some(5);
        let history = run(10_000, true, &mut Instant::now(), fails);

        assert!((600..650).contains(&history.len()));
    }
}
