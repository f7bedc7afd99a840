//! Larger and larger slices of a launch night on three nodes, to find how many players one core of a fleet holds.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_harness::MachineTime;

use super::launch_night::{self, shape};
use super::realm::Realm;
use super::{WORLDS_AT_ONCE, check, each};
use crate::clock::{self, Window};
use crate::findings::Findings;
use crate::lanternfall::{History, Replies};
use crate::latency::Latencies;
use crate::report::Report;
use crate::scenarios::busy_world;
use crate::scenarios::search::{Criteria, Sizes, Trial, offered};
use crate::swarm::Crew;
use crate::venue::{STANDARD_NODES, Venue};
use crate::{Options, meter};

const ACTIONS_PER_PLAYER_S: f64 = 2.0;
const NODE_CORES: u32 = 2;
const SECONDS: u64 = 20;
const PLAYERS_PER_THREAD: u32 = 1500;
/// A world's players arrive a millisecond apart. With many worlds at once, the arrivals would decide what holds.
const WORLDS_ENTERED_AT_ONCE: usize = 1;

const CRITERIA: Criteria = Criteria {
    size: "players_per_core",
    ceilings: &[
        ("wrong_answers", 0.0),
        ("misses", 0.0),
        ("reply_p99_ms", 50.0),
        ("watcher_p99_ms", 100.0),
    ],
    columns: &[
        "worlds",
        "us_per_action",
        "reply_p50_ms",
        "reply_p99_ms",
        "watcher_p99_ms",
        "misses",
        "server_cores",
        "server_memory_gb",
        "generator_lag_p99_ms",
        "stolen_percent",
    ],
};

/// The sizes to try. `--players` runs one slice of that many in all, and `--gb` is the state of all its worlds.
#[derive(clap::Args)]
pub(crate) struct Plan {
    /// The players for each core in the first slice
    #[arg(long, default_value_t = 1000, conflicts_with = "players", value_parser = clap::value_parser!(u32).range(1..))]
    from: u32,
    /// How many each slice after it adds
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    step: u32,
    /// An argument for each node
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    node_argument: Vec<String>,
}

/// What the nodes and their machine had used, at one end of the measuring.
struct Reading {
    nodes: reprise_harness::Usage,
    machine: MachineTime,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        ensure!(
            options.url.is_empty() || options.players.is_some(),
            "with --url, give --players: the cores of those nodes are not known"
        );
        let module = Venue::module(options, "lanternfall")?;
        let node_cores = options.node_cores.unwrap_or(NODE_CORES);
        let options = Options {
            node_cores: Some(node_cores),
            ..busy_world::lean(options)
        };
        let cores = node_cores * STANDARD_NODES as u32;
        let sizes = Sizes {
            first: options.players.map_or(self.from, |it| it.div_ceil(cores)),
            step: options.players.is_none().then_some(self.step),
            until_collapse: false,
        };
        CRITERIA.search(&sizes, seed, |size| {
            let fleet = self.start(&options, size * cores)?;
            let title = format!("fleet-capacity: {}", fleet.describe());
            let realms = realms(size * cores, seed);
            let players = realms.iter().map(|it| it.players).sum::<u32>();
            let mut report = Report::new(title.clone(), seed, Findings::default(), 0.0);
            report.add(CRITERIA.size, size, "of the largest slice that held");
            report.add("players", players, "");
            report.add("worlds", realms.len(), "");
            build(&fleet, &realms, &module, options.gb)?;
            Ok(Trial {
                title,
                size,
                floors: vec![offered(f64::from(players) * ACTIONS_PER_PLAYER_S)],
                outcome: play(&fleet, &realms, &options, &mut report).map(|()| report),
            })
        })
    }

    fn start(&self, options: &Options, players: u32) -> Result<Venue> {
        let mut fleet = match options.url.is_empty() {
            true => Venue::local(options, String::new(), STANDARD_NODES, &self.node_argument)?,
            false => Venue::elsewhere(options, String::new())?,
        };
        // A thread that polls for nothing would still slow a node that shares its physical core.
        let mut cores = fleet.generator.cores.clone();
        cores.truncate(players.div_ceil(PLAYERS_PER_THREAD) as usize);
        if !cores.is_empty() {
            fleet.generator.crew = Some(Arc::new(Crew::start(&cores)?));
        }
        Ok(fleet)
    }
}

fn realms(players: u32, seed: u64) -> Vec<Realm> {
    let run = rand::random::<u16>();
    let realm = |(rank, players): (u64, u32)| Realm {
        name: format!("slice_{run:04x}_{rank}"),
        players,
        seed: seed.wrapping_add(rank),
    };
    (1..).zip(shape::slice(players)).map(realm).collect()
}

fn build(fleet: &Venue, realms: &[Realm], module: &[u8], gigabytes: Option<f64>) -> Result<()> {
    eprintln!("Making {} worlds", realms.len());
    let players = f64::from(realms.iter().map(|it| it.players).sum::<u32>());
    each(realms, WORLDS_AT_ONCE, |realm| {
        let share = gigabytes.map(|it| it * f64::from(realm.players) / players);
        launch_night::build(fleet, realm, module, share)
    })
    .map(drop)
}

fn play(fleet: &Venue, realms: &[Realm], options: &Options, report: &mut Report) -> Result<()> {
    eprintln!("Letting the players in");
    let games = each(realms, WORLDS_ENTERED_AT_ONCE, |realm| {
        let game = realm.admit(fleet)?;
        game.set_pace(ACTIONS_PER_PLAYER_S).map(|()| game)
    })?;
    games[0].warm_up();

    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));
    eprintln!("Measuring for {length:?}");
    let (before, began) = (Reading::take(fleet)?, clock::now());
    std::thread::sleep(length);
    let (after, window) = (Reading::take(fleet)?, began..clock::now());

    let histories = check(realms, games, fleet)?;
    let actions_per_s = report_play(&histories, &window, report);
    let cores = after
        .nodes
        .cpu
        .saturating_sub(before.nodes.cpu)
        .as_secs_f64();
    let cores = cores / clock::seconds(&window);
    report.heading("Costs, of all nodes together");
    report.add("us_per_action", 1e6 * cores / actions_per_s, "");
    report.add("server_cores", cores, "");
    let gigabytes = after.nodes.resident_bytes as f64 / 1e9;
    report.add("server_memory_gb", gigabytes, "");
    meter::report_stolen(100.0 * after.machine.stolen_since(before.machine), report);
    Ok(())
}

/// Returns the actions that were answered in a second.
fn report_play(histories: &[History], window: &Window, report: &mut Report) -> f64 {
    let (mut watchers, mut unseen) = (Latencies::default(), 0);
    for history in histories {
        report.add_findings(history.findings());
        history.report_troubles(report);
        let (waits, misses) = history.watcher_waits_and_misses(window);
        watchers.add(&waits);
        unseen += misses;
    }
    let replies = Vec::from_iter(histories.iter().map(|it| it.replies(window)));
    let all = Replies::sum(&replies);
    let actions_per_s = all.answers() as f64 / clock::seconds(window);

    report.add("actions_per_s", actions_per_s, "answered");
    let meaning = "refused, or unanswered or unseen after 5 s";
    report.add("misses", all.misses + unseen, meaning);
    report.heading("Promptness, from when an action was due");
    report.add("reply_p50_ms", all.waits.percentile_ms(50.0), "");
    report.add("reply_p99_ms", all.waits.percentile_ms(99.0), "");
    report.add("watcher_p50_ms", watchers.percentile_ms(50.0), "");
    report.add("watcher_p99_ms", watchers.percentile_ms(99.0), "");
    let lag = all.lags.percentile_ms(99.0);
    report.add("generator_lag_p99_ms", lag, "until it was sent");
    actions_per_s
}

impl Reading {
    fn take(fleet: &Venue) -> Result<Self> {
        Ok(Self {
            nodes: match fleet.usage()? {
                Some(usage) => usage,
                None => fleet.cluster.reported_usage()?,
            },
            machine: MachineTime::now()?,
        })
    }
}
