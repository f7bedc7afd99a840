//! The scheduler in front of a model of the log and the thread.

mod floods;
mod games;
mod returns;
mod suspects;
mod turns;
mod undefended;

use std::collections::VecDeque;
use std::net::IpAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use reprise_types::Identity;

use super::*;

const STEP: Duration = Duration::from_micros(200);
const STEPS_PER_SECOND: u32 = 5000;
const MILLISECOND: Duration = Duration::from_millis(1);
const CHEAP: Duration = Duration::from_micros(5);
const HONEST: u128 = 1_000_000;

#[derive(Clone, Copy, PartialEq)]
struct Call {
    number: u64,
    is_honest: bool,
    made_at: Moment,
    takes: Duration,
    loops: bool,
    bytes: usize,
}

#[derive(Default)]
struct Tally {
    waits: Vec<Duration>,
    refused: usize,
    time: Duration,
    bytes: usize,
}

struct Model {
    scheduler: Scheduler<Call>,
    now: Moment,
    calls: u64,
    random: ChaCha12Rng,
    /// Whether the honest players call in rotation, and not at random.
    is_round_robin: bool,
    commit_time: Duration,
    /// With when each is committed, and when it will have run.
    log: VecDeque<(Call, Grant, Moment, Moment)>,
    honest: Tally,
    hostile: Tally,
}

fn payer(number: u128, reducer: u16) -> Payer {
    Payer {
        caller: Identity::guest(number),
        address: None,
        reducer: Some(ReducerId(reducer)),
        budget_us: 1000,
    }
}

impl Call {
    fn honest(takes: Duration) -> Self {
        Self {
            number: 0,
            is_honest: true,
            made_at: Moment(0),
            takes,
            loops: false,
            bytes: 0,
        }
    }

    fn hostile(takes: Duration) -> Self {
        Self {
            is_honest: false,
            ..Self::honest(takes)
        }
    }

    fn looping(takes: Duration) -> Self {
        Self {
            loops: true,
            ..Self::hostile(takes)
        }
    }
}

impl Tally {
    fn p99(&mut self) -> Duration {
        self.waits.sort();
        self.waits[self.waits.len() * 99 / 100]
    }
}

impl Model {
    fn new() -> Self {
        Self {
            scheduler: Scheduler::new(Duration::from_secs(1)),
            now: Moment(0),
            calls: 0,
            random: ChaCha12Rng::seed_from_u64(0),
            is_round_robin: false,
            commit_time: 4 * MILLISECOND,
            log: VecDeque::new(),
            honest: Tally::default(),
            hostile: Tally::default(),
        }
    }

    fn make(&mut self, call: Call) -> Call {
        self.calls += 1;
        Call {
            number: self.calls,
            made_at: self.now,
            ..call
        }
    }

    fn send(&mut self, payer: Payer, call: Call) {
        let call = self.make(call);
        self.scheduler.add(call, payer, call.bytes, self.now);
    }

    /// From one of 1,000 honest players. In a rotation, `turn` says which.
    fn send_from_anyone(&mut self, turn: u32, reducer: u16, call: Call) {
        let player = match self.is_round_robin {
            true => u128::from(turn % 1000),
            false => self.random.random_range(0..1000),
        };
        self.send(payer(HONEST + player, reducer), call);
    }

    fn tally(&mut self, call: &Call) -> &mut Tally {
        if call.is_honest {
            &mut self.honest
        } else {
            &mut self.hostile
        }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let now = self.now;
        while let Some((call, grant, _, ended)) = self.log.pop_front_if(|it| it.3 <= now) {
            let timing = Timing {
                elapsed: call.takes,
                metered: call
                    .takes
                    .min(Duration::from_micros(grant.budget_us().into())),
                has_run: true,
                is_exhausted: call.loops,
            };
            self.scheduler.settle(grant, Some(timing), now);
            let tally = self.tally(&call);
            tally.waits.push(ended.since(call.made_at));
            (tally.time, tally.bytes) = (tally.time + call.takes, tally.bytes + call.bytes);
        }

        let lag = self
            .log
            .front()
            .map_or(Duration::ZERO, |it| now.since(it.2));
        self.scheduler.poll(lag, now);
        for decision in self.scheduler.decisions().collect::<Vec<_>>() {
            match decision {
                Decision::Admit(call, grant) => {
                    let committed = now + self.commit_time;
                    let begun = self.log.back().map_or(committed, |it| committed.max(it.3));
                    self.log
                        .push_back((call, grant, committed, begun + call.takes));
                }
                Decision::Refuse(call, ..) => self.tally(&call).refused += 1,
            }
        }
    }

    fn wait(&mut self, seconds: u32) {
        (0..seconds * STEPS_PER_SECOND).for_each(|_| self.step());
    }

    /// 1,000 honest players call reducer 0 five times a second each, while `attack` does each step.
    fn play(&mut self, seconds: u32, mut attack: impl FnMut(&mut Self, u32)) {
        for step in 0..seconds * STEPS_PER_SECOND {
            self.send_from_anyone(step, 0, Call::honest(CHEAP));
            attack(self, step);
            self.step();
        }
    }

    #[track_caller]
    fn assert_unharmed(&mut self) {
        let p99 = self.honest.p99();
        assert!(p99 <= 11 * MILLISECOND, "the honest p99 is {p99:?}");
        assert_eq!(self.honest.refused, 0);
    }
}

#[test]
fn a_call_that_overtook_its_predecessor_at_an_election_is_logged_after_it_too() {
    let mut model = Model::new();
    (0..1000).for_each(|_| model.send(payer(HONEST, 0), Call::honest(CHEAP)));
    let window = model.scheduler.decisions.len() as u64;
    let mut model = Model::new();
    (0..window).for_each(|_| model.send(payer(HONEST, 0), Call::honest(CHEAP)));

    let [first, second] = [(); 2].map(|()| model.make(Call::honest(CHEAP)));
    let mut is_taken = |call, ms| {
        let now = Moment(0) + MILLISECOND * ms;
        model
            .scheduler
            .add(call, payer(HONEST, 0), 0, now)
            .is_none()
    };
    assert!(is_taken(second, 0) && !is_taken(second, 0));
    assert!(is_taken(first, 1) && is_taken(second, 1));
    assert!(!is_taken(second, 300));
}
