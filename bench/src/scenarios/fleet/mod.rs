//! The fleet: hundreds of worlds on a dozen nodes, a few busy and most nearly still, and then the
//! loss of a node.

mod atlas;
pub(crate) mod capacity;
mod figures;
mod idle;
pub(crate) mod idle_fleet;
pub(crate) mod launch_night;
mod loss;
mod matches;
mod realm;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use reprise_harness::Cluster;

use self::atlas::Atlas;
use self::realm::Realm;
use super::busy_world;
use crate::lanternfall::{ARRIVAL_GAP, Game, History, WARM_UP};
use crate::report::Report;
use crate::swarm::WireUsage;
use crate::venue::Venue;
use crate::{Options, clock};

/// The players of the first world. The k-th has a k-th as many.
const PLAYERS_HERE: u32 = 1000;
const PLAYERS_ELSEWHERE: u32 = 5000;
/// How many worlds are made, loaded or checked at a time.
const WORLDS_AT_ONCE: usize = 12;
/// The time that is left for the smaller worlds' players to enter, after the first world's have.
const ENTRY_SLACK: Duration = Duration::from_secs(10);

/// The shape of the fleet. `--players` is those of its first world.
#[derive(clap::Args)]
pub(crate) struct Plan {
    /// How many worlds
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(4..))]
    worlds: u32,
    /// How many of them have players [default: three quarters]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    inhabited: Option<u32>,
    /// How many nodes to start, unless --url names some
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(4..))]
    nodes: u32,
    /// An argument for each of those nodes
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    node_argument: Vec<String>,
    /// Does not measure what an idle copy costs, which takes half a minute
    #[arg(long)]
    no_idle_cost: bool,
    /// With --url: how many seconds after the measuring to wait for someone to take a node away
    #[arg(long, default_value_t = 60)]
    await_loss: u64,
    /// With several load generators: which this is, from 0. It makes and checks worlds of its own
    #[arg(long, default_value_t = 0)]
    number: u32,
    /// How many generators there are
    #[arg(long, default_value_t = 1, requires = "start")]
    of: u32,
    /// When their first players arrive, in seconds since 1970
    #[arg(long)]
    start: Option<u64>,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    ensure!(plan.number < plan.of, "--number must be less than --of");
    ensure!(
        plan.of <= plan.inhabited() && plan.inhabited() < plan.worlds,
        "each generator needs a world with players, and one world must have none"
    );
    let module = Venue::module(options, "lanternfall")?;
    let mut venue = match options.url.is_empty() {
        true => Venue::local(
            options,
            String::new(),
            plan.nodes as usize,
            &plan.node_argument,
        )?,
        false => Venue::elsewhere(options, String::new())?,
    };
    let title = format!("fleet: {}", venue.describe());
    let (busy, idle): (Vec<_>, Vec<_>) = (plan.realms(options, seed)).partition(Realm::has_players);

    eprintln!("Publishing {} worlds for players", busy.len());
    each(&busy, WORLDS_AT_ONCE, |it| {
        venue.cluster.publish(&it.name, &module)
    })?;
    let idle_costs = idle::add(&venue, &idle, &module, plan.of == 1 && !plan.no_idle_cost)?;
    eprintln!("Loading the worlds that will have players");
    each(&busy, WORLDS_AT_ONCE, |it| it.build(&venue))?;

    let games = open(plan, &busy, &venue)?;
    let length = busy_world::length(options);
    eprintln!("Measuring for {length:?}");
    let nodes = venue.cluster.at(Atlas::read(&venue.cluster)?.urls());
    let received = || games.iter().map(Game::wire).sum::<Result<WireUsage>>();
    let (before, began) = (nodes.reported_usage()?, clock::now());
    let received_before = received()?;
    std::thread::sleep(length);
    let (ended, wire) = (clock::now(), received()? - received_before);
    let (healthy, usage) = (began..ended, (before, nodes.reported_usage()?));

    let row_bytes = sum_of_metric(&nodes, "purpose=\"rows\"")?;

    let patience = Duration::from_secs(plan.await_loss);
    let (loss, moves) =
        Atlas::count_moves(&nodes, || loss::suffer(&mut venue, &busy, &idle, patience))?;

    let histories = check(&busy, games, &venue)?;

    let record = figures::Record {
        worlds: busy.iter().zip(&histories).collect(),
        idle_worlds: idle.len(),
        idle_costs,
        healthy,
        usage,
        wire,
        loss,
        most_moves: atlas::Moves::most(&[&moves]),
        row_bytes,
        nodes: nodes.urls.len(),
    };
    Ok(record.report(title, seed))
}

impl Plan {
    /// This generator's worlds, the busiest first.
    fn realms(&self, options: &Options, seed: u64) -> impl Iterator<Item = Realm> {
        let (first, inhabited) = (Self::first_players(options), self.inhabited());
        let run = rand::random::<u16>();
        let ranks = (1 + self.number..=self.worlds).step_by(self.of as usize);
        ranks.map(move |rank| Realm {
            name: format!("fleet_{run:04x}_{rank}"),
            players: if rank <= inhabited {
                (first / rank).max(1)
            } else {
                0
            },
            seed: seed.wrapping_add(rank.into()),
        })
    }

    fn inhabited(&self) -> u32 {
        self.inhabited.unwrap_or(self.worlds - self.worlds / 4)
    }

    fn first_players(options: &Options) -> u32 {
        let usual = match options.url.is_empty() {
            true => PLAYERS_HERE,
            false => PLAYERS_ELSEWHERE,
        };
        options.players.unwrap_or(usual)
    }
}

/// Lets every world's players in, and warms up. Generators that start together also end this together.
fn open(plan: &Plan, realms: &[Realm], venue: &Venue) -> Result<Vec<Game>> {
    let start = plan.start.map(|it| UNIX_EPOCH + Duration::from_secs(it));
    (start.map_or(Ok(()), sleep_until)).context("the worlds were not ready by --start")?;
    eprintln!(
        "Letting {} players in",
        realms.iter().map(|it| it.players).sum::<u32>()
    );
    let games = each(realms, WORLDS_AT_ONCE, |it| it.admit(venue))?;

    match start {
        None => games[0].warm_up(),
        Some(start) => {
            let entry = ARRIVAL_GAP * PLAYERS_ELSEWHERE + ENTRY_SLACK;
            sleep_until(start + entry + WARM_UP).context("the players took too long to enter")?;
        }
    }
    Ok(games)
}

/// Sends the players home, and checks each world.
fn check(realms: &[Realm], games: Vec<Game>, venue: &Venue) -> Result<Vec<History>> {
    eprintln!("Checking every world");
    let endings = each(games, usize::MAX, Game::end)?;
    let atlas = Atlas::settled(&venue.cluster)?;
    each(
        realms.iter().zip(endings),
        WORLDS_AT_ONCE,
        |(realm, ending)| {
            // With the players gone every world weighs less, so the fleet balances itself afresh.
            let locate = || Atlas::read(&venue.cluster).ok()?.find(&realm.name);
            let checked = ending.check_moving(&atlas.home(venue, &realm.name)?, locate);
            let checked = checked.map_err(|it| it.error);
            checked.with_context(|| realm.name.clone())
        },
    )
}

/// The sum, over all nodes, of the series that have this text in their name or labels.
fn sum_of_metric(nodes: &Cluster, text: &str) -> Result<f64> {
    let of_node = |node| -> Result<f64> {
        let page = nodes.metrics(node, &nodes.token)?;
        let series = page
            .lines()
            .filter(|it| !it.starts_with('#') && it.contains(text));
        Ok(series
            .filter_map(|it| it.rsplit(' ').next()?.parse::<f64>().ok())
            .sum())
    };
    (0..nodes.urls.len()).map(of_node).sum()
}

/// Does something for each item, so many at a time, and keeps the results in order.
fn each<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    at_once: usize,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    use rayon::prelude::*;

    let items = Vec::from_iter(items);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(at_once.min(items.len()).max(1));
    (pool.build()?).install(|| items.into_par_iter().with_max_len(1).map(&work).collect())
}

fn sleep_until(time: SystemTime) -> Result<()> {
    std::thread::sleep(time.duration_since(SystemTime::now())?);
    Ok(())
}
