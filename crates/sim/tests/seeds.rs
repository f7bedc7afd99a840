//! The seeds that every change must pass, and what the simulator promises of itself.

use std::sync::{Arc, LazyLock, Mutex};
use std::thread::{self, available_parallelism};
use std::{env, iter};

use reprise_sandbox::{Compilation, Runtime};
use reprise_sim::workloads::{self, Studio};
use reprise_sim::{Promise, SCENARIOS, Scenario, Simulator, Summary};

const USUAL_SEEDS: u64 = 300;
/// A path that one seed in a hundred takes is missed by so many less than once in ten million times.
const MOST_SEEDS: u64 = 2000;

/// What storms must still bring about.
const RARE_PATHS: &[&str] = &[
    "client: an invitation is taken up",
    "node: a copy takes a short turn",
    "replication: a primary logs by the express path",
    "replication: Raft serves a copy beside the express path",
    "replication: a group hears of a flush for a row that has gone",
    "node: an item fits no row",
    "node: a worker gives a turn",
    "node: a worker returns mail",
    "node: an event waits for a worker's mail",
    "node: a row leaves a commit for later",
    "node: a large change is shared by its watchers",
    "node: an attestation waits for company",
    "node: a round waits for company",
    "node: calls wait for each other on a node under pressure",
    "disk: padding is written ahead of the log",
    "disk: a log that ends in padding is read",
    "node: a primary gathers a small world's players",
    "node: a standby replica leaves entries for later",
    "client: call repeated",
    "replication: a log starts again from a snapshot",
    "node: a silent client is disconnected",
    "replication: a new life is given its node's seat",
    "sim: an operator declares a machine lost",
    "sim: a fault never heals",
    "sim: an idle snapshot rots",
    "sim: an issued token's socket is served",
    "sim: an outage lasts for minutes",
    "sim: receipts have lived out their lifetime",
    "sim: two calendars are wrong",
    "sim: two machines have one name",
    "sim: two nodes are harmed, in different worlds",
    "sim: two copies of one world are harmed",
    "sim: a fault strikes in the middle of a move",
    "sim: a power cut loses part of a write",
    "sim: a scrub mends a log",
    "sim: a sector becomes unreadable",
    "sim: three logs lose different entries",
    "sim: the game turns a reader away",
    "views: a change of view waits for a table",
    "views: a mirror starts again",
    "node: an executor waits for its view actors",
    "world: a keyed call was turned away by the game",
    "sim: a call without a key is answered",
    "sim: a call without a key is repeated by its gateway",
    "sim: crates and orders are counted across worlds",
    "sim: a cluster grows to three voters",
];

static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());

static USUAL: LazyLock<Simulator> = LazyLock::new(|| {
    let workloads = workloads::NAMES.map(|name| workloads::named(name, &RUNTIME).unwrap());
    Simulator::new(RUNTIME.clone(), workloads.into())
});

fn as_a_studio_would(module: &str) -> Simulator {
    let studio = Studio::new(&RUNTIME, workloads::modules::named(module)).unwrap();
    Simulator::new(RUNTIME.clone(), vec![Arc::new(studio)])
}

fn cores() -> usize {
    available_parallelism().unwrap().get()
}

fn run(simulator: &Simulator, seeds: impl Iterator<Item = u64> + Send) -> Summary {
    simulator.run_all(seeds, cores(), 1)
}

fn assert_all_pass(summary: &Summary) {
    if let Some(failure) = summary.failures.first() {
        let (seed, timeline) = (failure.seed, failure.timeline.join("\n"));
        panic!("seed {seed} breaks {}\n{timeline}", failure.violation);
    }
}

/// These are the seeds of `./x check`.
#[test]
fn the_first_seeds_keep_every_promise() {
    assert_all_pass(&run(&USUAL, 0..20));
}

/// Any change to the code reshuffles what each seed does. So this goes on past the usual seeds until every path
/// has been reached, and a path fails it only by having become much rarer.
#[test]
fn storms_keep_every_promise_and_reach_every_rare_path() {
    let mut missing = RARE_PATHS.to_vec();
    let further = (USUAL_SEEDS..MOST_SEEDS)
        .step_by(100)
        .map(|it| it..it + 100);
    for seeds in iter::once(0..USUAL_SEEDS).chain(further) {
        let summary = run(&USUAL, seeds);

        assert_all_pass(&summary);
        missing.retain(|path| !summary.reached.contains_key(path));
        if missing.is_empty() {
            return;
        }
    }
    panic!("none of {MOST_SEEDS} seeds reached {missing:?}");
}

/// Its tick and its calls go on until their budgets are nearly spent. Each is run again alone, and must stop at
/// the same monster.
#[test]
fn a_game_that_sheds_work_by_its_budget_does_the_same_on_every_copy() {
    assert_all_pass(&run(&as_a_studio_would("horde"), 0..8));
}

#[test]
fn a_key_with_a_date_runs_once_however_late_it_is_retried() {
    let scenario = (SCENARIOS.iter()).find(|it| it.name == "retries_come_late");
    let game = workloads::named("bank", &RUNTIME).unwrap();
    let simulator = Simulator::new(RUNTIME.clone(), vec![game]).playing(scenario.copied());
    let summary = run(&simulator, 0..4);

    assert_all_pass(&summary);
    for path in [
        "sim: an administrator's receipt is retained",
        "sim: a retained receipt is dropped",
        "sim: a retry comes after its receipt has been dropped",
    ] {
        assert!(summary.reached.contains_key(path), "no seed reached {path}");
    }
}

/// `SCENARIO_SEEDS` gives each one more seeds, as `./x nightly` does.
#[test]
fn every_directed_scenario_keeps_every_promise() {
    let seeds = env::var("SCENARIO_SEEDS").map_or(4, |it| it.parse().unwrap());
    let bank = workloads::named("bank", &RUNTIME).unwrap();
    let waiting = Mutex::new(SCENARIOS.iter());
    let play = |&scenario: &Scenario| {
        let simulator = Simulator::new(RUNTIME.clone(), vec![bank.clone()]).playing(Some(scenario));
        let failure = simulator.run_all(0..seeds, 1, 1).failures.pop()?;
        let (name, seed) = (scenario.name, failure.seed);
        let command = format!("reprise sim --workload bank --scenario {name} --seed {seed}");
        Some(format!("`{command}` breaks {}", failure.violation))
    };
    let work = || Vec::from_iter(iter::from_fn(|| waiting.lock().unwrap().next()).filter_map(play));

    let failures = thread::scope(|scope| {
        let threads = Vec::from_iter((0..cores()).map(|_| scope.spawn(work)));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });

    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_trace_depends_on_the_seeds_and_on_nothing_else() {
    let alone = USUAL.run_all(0..6, 1, 1).trace_hash;

    assert_eq!(USUAL.run_all((0..6).rev(), 3, 1).trace_hash, alone);
    assert_ne!(
        USUAL.run(0, false).trace.hash(),
        USUAL.run(1, false).trace.hash()
    );
}

#[test]
fn quiet_worlds_cost_no_messages_and_a_lost_machines_are_repaired() {
    let bank = workloads::named("bank", &RUNTIME).unwrap();
    let simulator = Simulator::new(RUNTIME.clone(), vec![bank]);

    let [few, many] = [10, 100].map(|worlds| simulator.measure_fleet(5, worlds).unwrap());

    let [with_few, with_many] = [&few, &many].map(|it| it.idle.most.messages_per_s);
    assert!(with_many < with_few * 5 / 4, "{few}\n{many}");
    assert_eq!(many.idle.directory_entries, 0);
    for loss in [many.loss, many.steward_loss] {
        assert!(
            loss.votes > 0 && loss.serving_ms < 1000 && loss.repaired_ms < 120_000,
            "{loss:?}"
        );
    }
}

#[test]
fn a_sound_module_survives_made_up_calls() {
    assert_all_pass(&run(&as_a_studio_would("lanternfall"), 0..6));
}

#[test]
fn made_up_calls_find_the_one_that_breaks_a_modules_invariant() {
    let summary = run(&as_a_studio_would("mischief"), 0..100);

    let violation = &summary.failures[0].violation;
    assert_eq!(violation.promise, Promise::GameRules);
    assert!(
        violation
            .detail
            .starts_with(r#"`check_started_once` fails after bump[String("init")]"#),
        "{violation}"
    );
}

#[test]
fn a_modules_words_cannot_escape_from_the_trace_page() {
    let trace = USUAL.run(0, false).trace;

    let page = trace.page("seed 0", Err("</script><script>alert(1)".into()));

    assert!(page.contains(r#""role":"primary""#));
    assert_eq!(page.matches("</script>").count(), 1);
}

/// One of its views has two patterns, which is just what a player is allowed.
#[test]
fn a_pattern_counts_as_sixteen_comparisons() {
    let scenario = (SCENARIOS.iter()).find(|it| it.name == "views_change_across_upgrades");
    let workloads = workloads::NAMES.map(|name| workloads::named(name, &RUNTIME).unwrap());
    let simulator = Simulator::new(RUNTIME.clone(), workloads.into()).playing(scenario.copied());

    assert_all_pass(&run(&simulator, 2..3));
}

#[test]
fn a_query_of_a_row_that_a_flip_has_left_malformed_fails_and_harms_nothing() {
    let scenario = (SCENARIOS.iter()).find(|it| it.name == "flipped_row_is_asked_for");
    let game = workloads::named("lanternfall", &RUNTIME).unwrap();
    let simulator = Simulator::new(RUNTIME.clone(), vec![game]).playing(scenario.copied());
    let summary = run(&simulator, 0..12);

    assert_all_pass(&summary);
    assert!((summary.reached).contains_key("sim: a corrupt copy's rows do not fit their columns"));
}

#[test]
fn the_search_for_a_flip_that_spoils_a_text_passes_over_those_that_spoil_a_table() {
    let scenario = (SCENARIOS.iter()).find(|it| it.name == "flipped_row_is_asked_for");
    let game = workloads::named("random", &RUNTIME).unwrap();
    let simulator = Simulator::new(RUNTIME.clone(), vec![game]).playing(scenario.copied());

    assert_all_pass(&run(&simulator, 0..12));
}

#[test]
fn the_operator_waits_while_a_late_message_keeps_a_dead_machine_within_reach() {
    let scenario = (SCENARIOS.iter()).find(|it| it.name == "last_words_come_late");
    let game = workloads::named("bank", &RUNTIME).unwrap();
    let simulator = Simulator::new(RUNTIME.clone(), vec![game]).playing(scenario.copied());
    let summary = run(&simulator, 0..12);

    assert_all_pass(&summary);
    let probe = "sim: an operator waits for a dead machine's last message to fade";
    assert!(summary.reached.contains_key(probe));
}
