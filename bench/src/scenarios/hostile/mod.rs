//! Hostile players and tenants: what each known attack does to the busy world's other players, and
//! to a quiet world on the same nodes.
//!
//! The module is `tests/modules/siege`, which is Lanternfall with some tables and reducers added.

mod guest;
mod players;
mod tenants;

use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use reprise_types::Moment;

use super::busy_world;
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Game, History, Replies, Size};
use crate::report::Report;
use crate::venue::Venue;

/// For each attack.
const SECONDS: u64 = 10;
/// What follows an attack, and counts as part of it.
const AFTERMATH: Duration = Duration::from_secs(2);
const MEMORY_SAMPLE_GAP: Duration = Duration::from_millis(100);
const NEIGHBOURS: u32 = 50;
/// The honest players' address stands for a load balancer. The attackers' is an ordinary one.
const NODE_ARGUMENTS: &str = "--trusted-networks=127.0.0.1/32";

type Attack = fn(&Venue, Moment) -> Result<Harm>;

/// The last two do harm that outlasts them.
const ATTACKS: [(&str, Attack); 12] = [
    ("calm", |_, end| players::rest_until(end)),
    ("join", players::stir_a_join),
    ("names", players::send_huge_names),
    ("floats", players::multiply_subnormals),
    ("self_join", players::ask_for_a_self_join),
    ("bytes", players::send_large_failures),
    ("bodies", players::withhold_bodies),
    ("outlaw", players::evade_connect),
    ("escapes", players::forge_log_lines),
    ("quota", tenants::shed_the_quota),
    ("compile", tenants::exhaust_the_compiler),
    ("squat", tenants::loop_in_deleted_worlds),
];

#[derive(clap::Args)]
pub(crate) struct Plan {
    /// Makes only these attacks, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = ATTACKS.map(|it| it.0))]
    attacks: Vec<String>,
}

/// What an attack saw for itself, beyond what the honest players noted.
#[derive(Default)]
struct Harm {
    /// Honest requests that were refused, and honest clients that were closed.
    refused: u64,
    /// Things that the attacker should not have been able to do.
    breaches: u64,
}

struct Stretch {
    name: &'static str,
    window: Window,
    harm: Harm,
    peak_bytes: u64,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    ensure!(
        options.url.is_empty(),
        "this scenario harms its nodes, so it cannot use --url"
    );
    let module = Venue::module(options, "siege")?;
    tenants::prepare()?;
    let venue = Venue::local(options, "siege".to_owned(), 3, &[NODE_ARGUMENTS.to_owned()])?;
    let next_door = venue.beside("neighbour", venue.cluster.urls.clone(), NEIGHBOURS);
    for world in [&venue.world, &next_door.world] {
        venue.cluster.publish(world, &module)?;
    }
    players::prepare(&venue)?;

    let size = busy_world::size(options);
    let quiet = Size {
        players: NEIGHBOURS,
        gigabytes: 0.0,
        ..size
    };
    let games = [
        Game::start(&venue, size, seed)?,
        Game::start(&next_door, quiet, seed)?,
    ];
    games[0].warm_up();
    let steady_bytes = memory(&venue)?;

    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));
    let is_chosen =
        |name: &str| plan.attacks.is_empty() || plan.attacks.iter().any(|it| it == name);
    let chosen = ATTACKS.into_iter().filter(|it| is_chosen(it.0));
    let stretches = chosen.map(|attack| endure(&venue, attack, length));
    let stretches: Vec<_> = stretches.collect::<Result<_>>()?;

    let [game, neighbour] = games.map(Game::end);
    let histories = [game?.check(&venue)?, neighbour?.check(&next_door)?];
    let title = format!("hostile: {}", venue.describe());
    Ok(report(title, &histories, &stretches, steady_bytes))
}

fn endure(
    venue: &Venue,
    (name, attack): (&'static str, Attack),
    length: Duration,
) -> Result<Stretch> {
    eprintln!("Attack: {name}");
    let (start, mut peak_bytes) = (clock::now(), 0);
    let harm = scope(|scope| {
        let attacker = scope.spawn(|| attack(venue, start + length));
        while !attacker.is_finished() || clock::now() < start + length + AFTERMATH {
            peak_bytes = peak_bytes.max(memory(venue)?);
            sleep(MEMORY_SAMPLE_GAP);
        }
        attacker.join().map_err(|_| anyhow!("it panicked"))?
    });
    Ok(Stretch {
        name,
        window: start..clock::now(),
        harm: harm.with_context(|| format!("the attack `{name}` could not be made"))?,
        peak_bytes,
    })
}

fn memory(venue: &Venue) -> Result<u64> {
    Ok(venue.usage()?.map_or(0, |usage| usage.resident_bytes))
}

/// What one stretch came to, or the worst of several.
#[derive(Clone, Copy, Default)]
struct Figures {
    others_ms: f64,
    neighbour_ms: f64,
    refused: u64,
    memory_ratio: f64,
    breaches: u64,
}

impl Figures {
    fn of(stretch: &Stretch, histories: &[History; 2], steady_bytes: u64) -> Self {
        let [others, neighbour] =
            (histories.each_ref()).map(|it| Replies::of(it.deeds(&stretch.window)));
        Self {
            others_ms: others.waits.percentile_ms(99.0),
            neighbour_ms: neighbour.waits.percentile_ms(99.0),
            refused: others.misses + neighbour.misses + stretch.harm.refused,
            memory_ratio: stretch.peak_bytes as f64 / steady_bytes as f64,
            breaches: stretch.harm.breaches,
        }
    }

    fn and(self, other: Self) -> Self {
        Self {
            others_ms: self.others_ms.max(other.others_ms),
            neighbour_ms: self.neighbour_ms.max(other.neighbour_ms),
            refused: self.refused + other.refused,
            memory_ratio: self.memory_ratio.max(other.memory_ratio),
            breaches: self.breaches + other.breaches,
        }
    }

    fn add_to(self, report: &mut Report, prefix: &str) {
        let key = |name| format!("{prefix}{name}");
        report.add(
            key("others_reply_p99_ms"),
            self.others_ms,
            "in the world that is attacked",
        );
        report.add(
            key("neighbour_reply_p99_ms"),
            self.neighbour_ms,
            "in the quiet one",
        );
        report.add(
            key("honest_refused"),
            self.refused,
            "refused, dropped, or unanswered after 5 s",
        );
        report.add(
            key("peak_memory_ratio"),
            self.memory_ratio,
            "all nodes together",
        );
        report.add(
            key("breaches"),
            self.breaches,
            "what an attacker got away with",
        );
    }
}

fn report(
    title: String,
    histories: &[History; 2],
    stretches: &[Stretch],
    steady_bytes: u64,
) -> Report {
    let figures = |stretch| Figures::of(stretch, histories, steady_bytes);
    let figures: Vec<_> = stretches.iter().map(figures).collect();
    let worst = figures
        .iter()
        .copied()
        .fold(Figures::default(), Figures::and);

    let mut report = histories[0].blank_report(title, worst.others_ms);
    report.add_findings(histories[1].findings());
    worst.add_to(&mut report, "");
    for (stretch, figures) in stretches.iter().zip(figures) {
        report.heading(stretch.name);
        figures.add_to(&mut report, &format!("{}_", stretch.name));
    }
    histories[0].report_troubles(&mut report);
    report
}
