//! Running seeds: one, or many on many threads.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Mutex, Once, PoisonError};
use std::thread;
use std::time::Duration;

use reprise_sandbox::Runtime;
use reprise_types::probe::{self, Reached};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checks::{Checked, Promise, Violation};
use crate::dice::Dice;
use crate::faults::{Scenario, Storm};
use crate::scale::FleetReport;
use crate::settings::Settings;
use crate::simulation::Simulation;
use crate::trace::Trace;
use crate::workloads::Workload;

/// What all the seeds of a process share, so that each module is compiled once.
pub struct Simulator {
    runtime: Arc<Runtime>,
    workloads: Vec<Arc<dyn Workload>>,
    scenario: Option<Scenario>,
    drop_absent_after: Option<Duration>,
}

/// What came of one seed.
#[derive(Clone, Debug)]
pub struct Run {
    /// Whether every promise was kept.
    pub verdict: Checked,
    /// What happened.
    pub trace: Trace,
    /// The rare paths that it took.
    pub reached: Reached,
    /// Whether some world could not go on until an operator declared a machine lost.
    pub needed_operator: bool,
}

/// A seed that broke a promise.
#[derive(Clone, Debug)]
pub struct Failure {
    /// Which seed.
    pub seed: u64,
    /// Which promise, and how.
    pub violation: Violation,
    /// What led up to it.
    pub timeline: Vec<String>,
}

/// What came of many seeds. It does not depend on how many threads ran them.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many were run.
    pub seeds: u64,
    /// In order of seed.
    pub failures: Vec<Failure>,
    /// How many needed an operator.
    pub needed_operator: u64,
    /// Their simulated time in all.
    pub simulated_s: f64,
    /// Covers every seed's trace.
    pub trace_hash: u64,
    /// For each rare path, how many seeds took it.
    pub reached: Reached,
}

impl Simulator {
    /// Each world of each seed plays one of `workloads`, of which there must be some.
    pub fn new(runtime: Arc<Runtime>, workloads: Vec<Arc<dyn Workload>>) -> Self {
        Self {
            runtime,
            workloads,
            scenario: None,
            drop_absent_after: None,
        }
    }

    /// Has every seed play a scenario, in place of a storm.
    pub fn playing(self, scenario: Option<Scenario>) -> Self {
        Self { scenario, ..self }
    }

    /// Has two voters give up the seat of a third that has been away for so long.
    pub fn dropping_absent_voters(self, drop_absent_after: Option<Duration>) -> Self {
        Self {
            drop_absent_after,
            ..self
        }
    }

    /// Runs one seed. With `is_verbose` it prints what happens to standard error.
    pub fn run(&self, seed: u64, is_verbose: bool) -> Run {
        let mut dice = Dice::new(seed);
        let mut drawn = match &self.scenario {
            Some(scenario) => (scenario.settings(&mut dice), Storm::none()),
            None => (Settings::draw(&mut dice), Storm::draw(&mut dice)),
        };
        let timeout = &mut drawn.0.tuning.drop_absent_after;
        *timeout = self.drop_absent_after.unwrap_or(*timeout);
        let script = self
            .scenario
            .map_or(Simulation::run as fn(&mut _) -> _, |it| it.script);
        let mut simulation = self.simulation(drawn, dice, is_verbose);
        let (verdict, reached) =
            probe::count_reached(|| catch_panic(is_verbose, || script(&mut simulation)));
        let has_met_its_aim = |()| self.scenario.map_or(Ok(()), |it| it.check_aim(&reached));

        Run {
            verdict: verdict.and_then(has_met_its_aim),
            needed_operator: simulation.storm.has_needed_operator,
            trace: simulation.into_trace(),
            reached,
        }
    }

    /// Builds a fleet, leaves it idle, and has it lose two machines in turn.
    pub fn measure_fleet(&self, nodes: u64, worlds: usize) -> Checked<FleetReport> {
        let settings = Settings {
            has_quotas: false,
            ..Settings::shipped(nodes, worlds)
        };
        let shipped = (settings, Storm::none());
        (self.simulation(shipped, Dice::new(0), false)).measure_fleet(worlds)
    }

    fn simulation(&self, drawn: (Settings, Storm), dice: Dice, is_verbose: bool) -> Simulation {
        let (runtime, trace) = (self.runtime.clone(), Trace::new(is_verbose));
        Simulation::new(drawn, dice, &self.workloads, runtime, trace)
    }

    /// Runs seeds in order, on so many threads, until `enough_failures` have failed.
    pub fn run_all(
        &self,
        seeds: impl Iterator<Item = u64> + Send,
        threads: usize,
        enough_failures: usize,
    ) -> Summary {
        let shared = Mutex::new((seeds, Summary::default()));
        let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
        let next = || {
            let (seeds, summary) = &mut *lock();
            seeds
                .next()
                .filter(|_| summary.failures.len() < enough_failures)
        };
        let work = || {
            while let Some(seed) = next() {
                let run = self.run(seed, false);
                lock().1.add(seed, &run);
            }
        };
        thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(work);
            }
        });
        std::mem::take(&mut lock().1)
    }
}

impl Summary {
    /// Counts one more seed.
    pub fn add(&mut self, seed: u64, run: &Run) {
        self.seeds += 1;
        self.needed_operator += u64::from(run.needed_operator);
        self.simulated_s += run.trace.seconds();
        self.trace_hash ^= xxh3_64_with_seed(&run.trace.hash().to_le_bytes(), seed);
        for path in run.reached.keys() {
            *self.reached.entry(path).or_default() += 1;
        }
        if let Err(violation) = &run.verdict {
            let place = self.failures.partition_point(|it| it.seed < seed);
            let failure = Failure {
                seed,
                violation: violation.clone(),
                timeline: run.trace.timeline(),
            };
            self.failures.insert(place, failure);
        }
    }
}

/// Turns a panic into a violation that says where it was. Other threads panic as they always did,
/// and so does a verbose run, whose reader may want the backtrace.
fn catch_panic(is_verbose: bool, work: impl FnOnce() -> Checked) -> Checked {
    static HOOK: Once = Once::new();
    thread_local! {
        static IS_QUIET: Cell<bool> = const { Cell::new(false) };
        static MESSAGE: Cell<String> = const { Cell::new(String::new()) };
    }

    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            MESSAGE.set(panic.to_string());
            if !IS_QUIET.get() {
                usual(panic);
            }
        }));
    });
    IS_QUIET.set(!is_verbose);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_QUIET.set(false);
    outcome.unwrap_or_else(|_| Err(Promise::NoBreakdown.broken(MESSAGE.take())))
}
