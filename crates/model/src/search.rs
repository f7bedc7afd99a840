//! A scenario as a `stateright` model, and the two ways of searching one.

use std::mem::discriminant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, Chooser, HasDiscoveries, Model, Path, Property};

use crate::action::Action;
use crate::changes::Aim;
use crate::flaw::Flaw;
use crate::names::Host;
use crate::quorum::Prefer;
use crate::scenario::Scenario;
use crate::state::{Role, Setup, State, Variant};

/// The most steps in a random walk.
const WALK_STEPS: usize = 250;

/// How many steps a walk draws before it takes the first that is possible.
const MAX_DRAWS: usize = 2_000;

/// How a search ended.
#[derive(Debug)]
pub struct Outcome {
    /// The distinct states of an exhaustive search, or the steps of all the walks.
    pub states: usize,
    /// A property that does not hold, if any.
    pub failure: Option<Failure>,
}

/// A counterexample.
#[derive(Debug)]
pub struct Failure {
    /// The property's name.
    pub property: &'static str,
    /// Each step, and the copies after it.
    pub trace: String,
}

/// Searches `scenario` until it is exhausted or a property fails.
pub fn search(
    scenario: &Scenario,
    variant: Variant,
    flaw: Option<Flaw>,
    threads: usize,
) -> Outcome {
    let mut start = State::new(Setup {
        variant,
        flaw,
        // In B no configuration waits to be applied.
        slow_apply: scenario.setup.slow_apply && variant == Variant::A,
        ..scenario.setup
    });
    for &action in &scenario.opening {
        // A broken variant may be unable to get this far, which the check of progress will then show.
        let is_taken = start.step(action).is_some();
        assert!(
            is_taken || flaw.is_some(),
            "{action:?} is impossible in\n{start:?}"
        );
    }
    start.budget = scenario.budget;
    let model = Search {
        scenario: scenario.clone(),
        start,
    };
    let builder = model
        .checker()
        .threads(threads)
        .finish_when(HasDiscoveries::AnyFailures);
    match scenario.walk_steps {
        // Breadth first gives a short trace, and depth first needs far less memory.
        None if flaw.is_some() => outcome(&builder.spawn_bfs().join()),
        None => outcome(&builder.spawn_dfs().join()),
        Some(steps) => {
            let builder = builder
                .target_state_count(steps)
                .target_max_depth(WALK_STEPS);
            outcome(&builder.spawn_simulation(0, KindFirst).join())
        }
    }
}

fn outcome(checker: &impl Checker<Search>) -> Outcome {
    let first = checker.discoveries().into_iter().min_by_key(|it| it.0);
    let failure = first.map(|(property, path)| {
        let stuck = path
            .last_state()
            .stuck_group()
            .filter(|_| property == PROGRESS);
        let mut trace = describe(path);
        trace.extend(stuck.map(|group| format!("    {group:?} cannot commit\n")));
        Failure { property, trace }
    });
    Outcome {
        states: checker.unique_state_count(),
        failure,
    }
}

/// Each step, and the copies that it changed.
fn describe(path: Path<State, Action>) -> String {
    let (mut trace, mut before) = (String::new(), String::new());
    for (state, action) in path.into_vec() {
        let after = format!("{state:?}");
        let changed = after
            .lines()
            .filter(|line| !before.lines().any(|it| it == *line));
        trace.extend(changed.map(|line| format!("{line}\n")));
        trace.extend(action.map(|it| format!("    {it:?}\n")));
        before = after;
    }
    trace
}

const PROGRESS: &str = "progress where it is owed";

struct Search {
    scenario: Scenario,
    start: State,
}

impl Search {
    fn protocol_steps(&self, state: &State, host: Host, offer: &mut impl FnMut(Action)) {
        let copy = state.copy(host);
        let others = state.copies().iter().filter(|&it| it != host);
        if copy.flushed < copy.log.len() || copy.flushed_commit < copy.commit {
            offer(Action::Flush(host));
        }
        if copy.applied < copy.commit {
            offer(Action::Apply(host));
        }
        offer(Action::Trim(host));
        for other in others.clone().filter(|_| copy.trimmed > 0) {
            offer(Action::Install(host, other));
        }
        if self.scenario.candidates.has(state[host].life.name) {
            offer(Action::Stand(host));
        }
        for other in others.clone() {
            if self.scenario.has_pre_votes {
                offer(Action::PreVote(host, other));
            }
            if self.scenario.has_hellos {
                offer(Action::Hello(host, other));
            }
        }
        if copy.role == Role::Follower {
            return;
        }
        let is_primary = copy.role == Role::Primary;
        let most_withheld = if is_primary {
            self.scenario.most_withheld
        } else {
            0
        };
        for other in others {
            (0..=most_withheld).for_each(|withheld| offer(Action::Send(host, other, withheld)));
            offer(Action::Delay(host, other));
        }
        let has_met_twin = copy.peers[Host::Twin as usize].is_some();
        for prefer in [Prefer::Original]
            .into_iter()
            .chain(has_met_twin.then_some(Prefer::Twin))
        {
            offer(if is_primary {
                Action::Commit(host, prefer)
            } else {
                Action::Win(host, prefer)
            });
            let droppable = self.scenario.droppable.iter().map(Aim::Without);
            for aim in [Aim::SameNodes, Aim::Order, Aim::PreviousOrder]
                .into_iter()
                .chain(droppable)
                .filter(|_| is_primary)
            {
                offer(Action::EnterJoint(host, aim, prefer));
            }
        }
        if is_primary {
            [Action::Write, Action::Report]
                .into_iter()
                .for_each(|it| offer(it(host)));
        }
    }

    fn machine_steps(&self, state: &State, host: Host, offer: &mut impl FnMut(Action)) {
        let (scenario, machine) = (&self.scenario, &state[host]);
        if !scenario.hosts.has(machine.life.name) {
            return;
        }
        if machine.is_running {
            offer(Action::List(host));
            offer(Action::Obey(host));
        }
        if machine.is_running && state.has(Flaw::StaleListing) {
            offer(Action::ObeyStale(host));
        }
        if machine.copy.is_some() {
            offer(Action::Restart(host));
            offer(Action::Reboot(host));
            offer(Action::CleanReboot(host, false));
            if scenario.victims.has(host) && state.budget.harms > 0 {
                offer(Action::CleanReboot(host, true));
            }
        }
        if machine.claim.is_some() {
            offer(Action::SpendNote(host));
        }
        if scenario.victims.has(host) && state.budget.harms > 0 && !state.is_loss_accepted {
            offer(Action::TakeImage(host));
            if state.harmed().iter().filter(|&it| it != host).count() < scenario.most_harmed {
                scenario
                    .harms
                    .iter()
                    .for_each(|&harm| offer(Action::Harm(host, harm)));
            }
        }
    }
}

/// The state after `action`, if that is possible and changes anything.
fn successor(state: &State, action: Action) -> Option<State> {
    let mut next = *state;
    next.step(action)?;
    if next == *state {
        return None;
    }
    if let Some(left) = next.budget.left_for(action) {
        *left -= 1;
    }
    if next.budget.harms == 0 {
        // No image will be used, and states that differ in nothing else are the same.
        next.budget.images = 0;
        next.machines
            .iter_mut()
            .for_each(|it| it.image = Default::default());
    }
    Some(next)
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.start]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_broken = state.history.has_lost_entry || state.history.has_two_primaries;
        if is_broken && !state.setup.is_put_back {
            return;
        }
        let mut budget = state.budget;
        let mut offer = |action| {
            if budget.left_for(action).is_none_or(|left| *left > 0) {
                actions.push(action);
            }
        };
        for host in state.copies().iter() {
            self.protocol_steps(state, host, &mut offer);
        }
        for host in Host::ALL {
            self.machine_steps(state, host, &mut offer);
        }
        let slots = (0..state.delayed.len()).filter(|&it| state.delayed[it].is_some());
        slots.for_each(|slot| offer(Action::Deliver(slot)));
        if state.directory.is_carried_out() || self.scenario.replaces_orders {
            self.scenario
                .targets
                .iter()
                .for_each(|&it| offer(Action::Order(it)));
        }
        offer(Action::RepeatLoss);
        for host in state.copies().iter() {
            offer(Action::AcceptLoss(host, state.directory.voters()));
            offer(Action::AcceptLoss(host, state.directory.target));
        }
        state
            .groups()
            .for_each(|group| offer(Action::Settle(group)));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        successor(state, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.scenario.setup.is_put_back {
            return vec![
                Property::always("two histories stay apart", |_, it: &State| {
                    !it.history.has_mixed
                }),
                Property::always("an id names one entry", |_, it: &State| {
                    it.do_ids_name_entries()
                }),
            ];
        }
        vec![
            Property::always("one primary an epoch", |_, it: &State| {
                !it.history.has_two_primaries
            }),
            Property::always("committed entries stay", |_, it: &State| {
                !it.history.has_lost_entry
            }),
            Property::always("committed entries are on two disks", |_, it: &State| {
                it.is_on_two_disks()
            }),
            Property::always(
                "a commit is on the primary and a replica",
                |_, it: &State| !it.history.has_hasty_commit,
            ),
            Property::always("reads are fresh", |_, it: &State| it.are_reads_fresh()),
            Property::always("the time alone is passed over", |_, it: &State| {
                it.is_time_alone_passed_over()
            }),
            Property::always(PROGRESS, |search: &Self, it: &State| {
                !search.scenario.checks_progress || it.can_progress()
            }),
        ]
    }
}

/// Draws a kind of step and then one of that kind, so that messages do not crowd out the rest. Each walk
/// has its own taste for faults.
#[derive(Clone)]
struct KindFirst;

impl Chooser<Search> for KindFirst {
    type State = (ChaCha8Rng, f64);

    fn new_state(&self, seed: u64) -> Self::State {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let haste = random.random_range(0.02..0.4);
        (random, haste)
    }

    fn choose_initial_state(&self, _: &mut Self::State, _: &[State]) -> usize {
        0
    }

    fn choose_action(
        &self,
        (random, haste): &mut Self::State,
        state: &State,
        actions: &[Action],
    ) -> usize {
        let mut budget = state.budget;
        for _ in 0..MAX_DRAWS {
            let index = random.random_range(0..actions.len());
            let kind = discriminant(&actions[index]);
            let alike = actions
                .iter()
                .filter(|it| discriminant(*it) == kind)
                .count();
            let weight = match actions[index] {
                Action::Send(..) => 1.0,
                action if budget.left_for(action).is_some() => *haste / alike as f64,
                _ => 1.0 / alike as f64,
            };
            // The checker's traces go wrong once it has had to pass over a step that is impossible.
            if random.random_bool(weight) && successor(state, actions[index]).is_some() {
                return index;
            }
        }
        let is_possible = |&action| successor(state, action).is_some();
        actions.iter().position(is_possible).unwrap_or(0)
    }
}
