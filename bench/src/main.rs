//! The benchmarks and the demo: simulated players, real nodes, and a check of every answer.
//!
//! A [`swarm`] of bots plays through the public protocol and only writes down what happened. All
//! checking and arithmetic is done afterwards, so that it cannot disturb what is measured.

mod backup;
mod clock;
mod console;
mod demo;
mod findings;
mod issuer;
mod lanternfall;
mod latency;
mod meter;
mod owner;
mod report;
mod scenarios;
mod swarm;
mod venue;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};

use report::Report;

#[global_allocator]
static ALLOCATOR: reprise_heap::Allocator = reprise_heap::Allocator;

/// Runs a scenario on real node processes, and checks every answer.
#[derive(Parser)]
#[command(bin_name = "./x bench")]
struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Scenario {
    /// Lanternfall: 5,000 players at 6 actions a second each, over 1 GB of state
    BusyWorld(scenarios::busy_world::Plan),
    /// The busy world with 500 players
    SmallWorld,
    /// The busy world with more and more players, until it is no longer prompt
    Capacity(scenarios::capacity::Search),
    /// Eight regions of 500 players who cross between them, through faults and a restore
    Crossing,
    /// The busy world with 2,500 of its players in one place
    Crowd(scenarios::crowd::Plan),
    /// The busy world with 7,500 players, who each watch a box of their own
    Boxes,
    /// The busy world with guilds, rows that only members see, rivals and a top 100
    Groups,
    /// The busy world with top lists and totals, while a job rewrites them and the primary is killed
    Rankings(scenarios::shapes::Rankings),
    /// The live queries of 39 kinds of game, each with 5,000 watchers, and again over ten times the rows
    Queries(scenarios::queries::Plan),
    /// The busy world, while its nodes are killed, paused, cut off, stalled and handed over from
    Failover(scenarios::failover::Plan),
    /// 400 worlds of every size on 12 nodes, and then the loss of a node
    Fleet(scenarios::fleet::Plan),
    /// Larger and larger slices of a launch night on 3 nodes, to find the players that a core holds
    FleetCapacity(scenarios::fleet::capacity::Plan),
    /// 20,000 worlds with no players on 6 nodes, some of which are then woken
    IdleFleet(scenarios::fleet::idle_fleet::Plan),
    /// 1,000 worlds and ten new matches a second, through a rollout, the loss of a zone and a reboot
    LaunchNight(scenarios::fleet::launch_night::Plan),
    /// The busy world over 20 GB, through snapshots, a rebuild and a cold start
    LargeWorld,
    /// The busy world over 2 GB with calls four times as costly, through a restart and a rebuild
    HeavyCalls(scenarios::large_world::heavy_calls::Plan),
    /// Publishing a module of 430 tables, 780 reducers and 12 MB, upgrading it, and a restart
    LargeModule,
    /// The busy world, while one reducer after another loops
    Runaway,
    /// 2,000 of the busy world's players, and 200 more who each make a call of 2 ms once a second
    Thinkers,
    /// The busy world with a tick of 30 Hz, a background job, and 300,000 timers that are due together
    Timers,
    /// The busy world, with five times the load for 300 ms every 10 s, and one stall of 2 s
    Rush(scenarios::rush::Plan),
    /// The busy world and a quiet neighbour, while players and tenants make one attack after another
    Hostile(scenarios::hostile::Plan),
    /// The busy world at twice the pace that it can take, with some clients not reading
    Overload,
    /// Players of all three clients behind distant and lossy links. It needs root, Node and Mono
    FarPlayers,
    /// A world whose nodes have 80% and 60% of the packets that they need, and a fleet that is squeezed. It needs root
    Squeeze(scenarios::full_network::squeeze::Plan),
    /// A fleet to which twice as many players come as fit, and which then grows and restarts. It needs root
    Surge(scenarios::full_network::surge::Plan),
    /// The bank: 64 connections with 40 transfers each in flight, and the same on other databases
    Transfer(scenarios::transfer::Plan),
    /// Lanternfall with live figures, until Ctrl-C
    Demo,
    /// Plays some of the players of a scenario that runs elsewhere: see --generators
    Generator(lanternfall::GeneratorPlan),
}

#[derive(Args, Clone)]
struct Options {
    /// How many players, or connections
    #[arg(long, global = true, value_parser = clap::value_parser!(u32).range(1..))]
    players: Option<u32>,
    /// How long to measure for, after the warm-up
    #[arg(long, global = true, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: Option<u64>,
    /// Decides what the players do [default: a fresh one]
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// Gigabytes of state in the world
    #[arg(long, global = true)]
    gb: Option<f64>,
    /// How many times to run, each on a new world with the next seed
    #[arg(long, global = true, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Ends with one line of JSON: the worst run, and all of them under `runs`
    #[arg(long, global = true)]
    json: bool,
    /// Threads for the simulated players [default: a quarter to a half of the cores]
    #[arg(long, global = true, value_parser = clap::value_parser!(u32).range(1..))]
    threads: Option<u32>,
    /// Processes for them on this machine [default: one for each 5,000, or one with --generators]
    #[arg(long, global = true, value_parser = clap::value_parser!(u32).range(1..))]
    processes: Option<u32>,
    /// Shares them with the `generator --listen` at each of these addresses, separated by commas
    #[arg(long, global = true, value_delimiter = ',', value_name = "HOST:PORT")]
    generators: Vec<String>,
    /// One player in this many keeps their whole view [default: 16 where speed is all that is
    /// measured, and otherwise 1]
    #[arg(long, global = true, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=20))]
    check_one_in: Option<u32>,
    /// Runs this `reprise`, such as an older one [default: the one that was built with the benchmark]
    #[arg(long, global = true, value_name = "FILE")]
    binary: Option<std::path::PathBuf>,
    /// Starts this many more nodes, each with a read copy of the world
    #[arg(long, global = true, default_value_t = 0, conflicts_with = "url")]
    readers: usize,
    /// Drives the cluster with these nodes, separated by commas, instead of starting one
    #[arg(long, global = true, value_delimiter = ',')]
    url: Vec<String>,
    /// Publishes this build of the scenario's module, for a machine that cannot compile one
    #[arg(long, global = true, value_name = "FILE")]
    module: Option<std::path::PathBuf>,
    /// The language of the scenario's module. The bank and Lanternfall are written in both
    #[arg(long, global = true, default_value = "rust", value_parser = ["rust", "typescript"])]
    language: String,
    /// Keeps every player on the node that is primary at the start
    #[arg(long, global = true)]
    primary_only: bool,
    /// Holds each node to this many cores of its own, and the players to the rest [default: in
    /// `capacity`, an equal share if that is 8 or more]
    #[arg(long, global = true, value_name = "N", conflicts_with = "url", value_parser = clap::value_parser!(u32).range(1..))]
    node_cores: Option<u32>,
    /// Deals the nodes out among this many zones
    #[arg(long, global = true, value_name = "N", conflicts_with = "url")]
    zones: Option<u8>,
    /// Has the nodes speak TLS, to the players and to each other
    #[arg(long, global = true, conflicts_with = "url")]
    tls: bool,
    /// Has the nodes archive the world: to s3://BUCKET/PREFIX, or else to a new folder
    #[arg(long, global = true, value_name = "PLACE", conflicts_with = "url")]
    archive: Option<Option<String>>,
    /// In the busy world, makes the requests that an open console does
    #[arg(long, global = true)]
    console: bool,
    /// The certificate that vouches for the nodes at --url
    #[arg(long, global = true, value_name = "FILE", env = "REPRISE_AUTHORITY")]
    authority: Option<std::path::PathBuf>,
    /// That cluster's admin token
    #[arg(long, global = true, env = "REPRISE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// With --url, has Lanternfall's players sign in with JWTs of the issuer `studio` and the audience `game`, signed with this
    #[arg(
        long,
        global = true,
        env = "REPRISE_BENCH_ISSUER_SECRET",
        hide_env_values = true
    )]
    issuer_secret: Option<String>,
}

impl Options {
    fn is_typescript(&self) -> bool {
        self.language == "typescript"
    }
}

fn main() -> ExitCode {
    let Arguments { scenario, options } = Arguments::parse();
    run(scenario, &options).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(scenario: Scenario, options: &Options) -> Result<ExitCode> {
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    match scenario {
        Scenario::BusyWorld(plan) => measure(
            |options, seed| scenarios::busy_world::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::Capacity(search) => measure(
            |options, seed| scenarios::capacity::run(&search, options, seed),
            options,
            seed,
        ),
        Scenario::Crossing => measure(scenarios::crossing::run, options, seed),
        Scenario::Crowd(plan) => measure(
            |options, seed| scenarios::crowd::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::Boxes => measure(scenarios::shapes::run_boxes, options, seed),
        Scenario::Groups => measure(scenarios::shapes::run_groups, options, seed),
        Scenario::Rankings(plan) => measure(
            |options, seed| scenarios::shapes::run_rankings(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::Failover(plan) => measure(
            |options, seed| scenarios::failover::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::Fleet(plan) => measure(
            |options, seed| scenarios::fleet::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::FleetCapacity(plan) => measure(|it, seed| plan.run(it, seed), options, seed),
        Scenario::Queries(plan) => measure(|options, seed| plan.run(options, seed), options, seed),
        Scenario::IdleFleet(it) => measure(|options, seed| it.run(options, seed), options, seed),
        Scenario::LaunchNight(it) => measure(|options, seed| it.run(options, seed), options, seed),
        Scenario::SmallWorld => measure(scenarios::busy_world::run_small, options, seed),
        Scenario::HeavyCalls(it) => measure(|options, seed| it.run(options, seed), options, seed),
        Scenario::LargeModule => measure(scenarios::large_module::run, options, seed),
        Scenario::LargeWorld => measure(scenarios::large_world::run, options, seed),
        Scenario::Thinkers => measure(scenarios::thinkers::run, options, seed),
        Scenario::Timers => measure(scenarios::timers::run, options, seed),
        Scenario::Runaway => measure(scenarios::runaway::run, options, seed),
        Scenario::Rush(plan) => measure(
            |options, seed| scenarios::rush::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::Hostile(plan) => measure(
            |options, seed| scenarios::hostile::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::FarPlayers => measure(scenarios::far_players::run, options, seed),
        Scenario::Overload => measure(scenarios::overload::run, options, seed),
        Scenario::Squeeze(plan) => measure(|options, seed| plan.run(options, seed), options, seed),
        Scenario::Surge(plan) => measure(|options, seed| plan.run(options, seed), options, seed),
        Scenario::Transfer(plan) => measure(
            |options, seed| scenarios::transfer::run(&plan, options, seed),
            options,
            seed,
        ),
        Scenario::Generator(plan) => lanternfall::serve(&plan).map(|()| ExitCode::SUCCESS),
        Scenario::Demo => demo::run(options, seed).map(|()| ExitCode::SUCCESS),
    }
}

/// Fails for a wrong answer, and never for a slow one.
fn measure(
    scenario: impl Fn(&Options, u64) -> Result<Report>,
    options: &Options,
    seed: u64,
) -> Result<ExitCode> {
    reprise_heap::set_fast(true);
    reprise_heap::tend()?;
    let runs = (0..options.runs)
        .map(|run| meter::with_stolen_time(|| scenario(options, seed.wrapping_add(run.into()))));
    let reports: Vec<Report> = runs.collect::<Result<_>>()?;

    println!("{}", report::table(&reports));
    if options.json {
        println!("{}", report::json(&reports));
    }
    Ok(match reports.iter().all(Report::is_right) {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    })
}
