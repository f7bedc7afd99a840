//! The busy world at one size after another, to find the largest that is still prompt.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use rustix::process::{Resource, getrlimit};

use super::busy_world;
use crate::Options;
use crate::findings::Findings;
use crate::lanternfall::{Game, Size, USUAL_PACE, WARM_UP};
use crate::report::{Report, Row};
use crate::venue::Venue;

/// The most that each figure may be, for a size to hold.
const LIMITS: [(&str, f64); 4] = [
    ("reply_p99_ms", 10.0),
    ("reply_p999_ms", 50.0),
    ("watcher_p99_ms", 50.0),
    ("longest_stall_ms", 100.0),
];
/// What is shown of every size.
const COLUMNS: [&str; 10] = [
    "actions_per_s",
    "reply_p50_ms",
    "reply_p99_ms",
    "reply_p999_ms",
    "watcher_p99_ms",
    "longest_stall_ms",
    "misses",
    "generator_lag_p99_ms",
    "server_cores",
    "generator_cores",
];
/// A world has collapsed if it answers less than this share of the actions in such a stretch.
const COLLAPSE: (f64, Duration) = (0.8, Duration::from_secs(3));
/// The open files that a process needs besides one for each player.
const SPARE_FILES: u32 = 500;

#[derive(Args)]
pub(crate) struct Search {
    /// The first size, and how many players each one after it adds
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(1..))]
    step: u32,
    /// Goes on past a size that is too slow, until one collapses
    #[arg(long)]
    until_collapse: bool,
}

struct Trial {
    players: u32,
    /// The figures, or how it collapsed.
    outcome: Result<Report>,
}

pub(crate) fn run(search: &Search, options: &Options, seed: u64) -> Result<Report> {
    let mut trials = Vec::new();
    let mut stopped_by = options.players.map_or("open files", |_| "--players");
    let mut title = String::new();
    for players in sizes(search, options)? {
        // The generator's threads are counted from this.
        let sized = Options {
            players: Some(players),
            ..options.clone()
        };
        let venue = Venue::open(&sized, "lanternfall")?;
        title = format!("capacity: {}", venue.describe());
        let outcome = play(&venue, title.clone(), players, options, seed);
        let trial = Trial { players, outcome };
        eprintln!("{players} players: {}", trial.verdict());

        let ends = trial.outcome.is_err() || !(trial.holds() || search.until_collapse);
        trials.push(trial);
        if ends {
            stopped_by = "the limits";
            break;
        }
    }

    let mut report = summarise(trials, title, seed);
    report.add("stopped_by", stopped_by, "why no larger size was tried");
    Ok(report)
}

fn sizes(search: &Search, options: &Options) -> Result<Vec<u32>> {
    let files = getrlimit(Resource::Nofile).maximum;
    let files = files.and_then(|it| it.try_into().ok()).unwrap_or(u32::MAX);
    let most = files.saturating_sub(SPARE_FILES);
    ensure!(
        options.players.unwrap_or(1) <= most,
        "a process may open {files} files here, which is enough for {most} players"
    );
    let steps = (search.step..most).step_by(search.step as usize);
    Ok((options.players).map_or_else(|| steps.chain([most]).collect(), |only| vec![only]))
}

fn play(
    venue: &Venue,
    title: String,
    players: u32,
    options: &Options,
    seed: u64,
) -> Result<Report> {
    let size = Size {
        players,
        ..busy_world::size(options)
    };
    let game = Game::start(venue, size, seed)?;
    let length = busy_world::length(options);
    eprintln!("Warming up for {WARM_UP:?}, and measuring for {length:?}");
    watch(&game, players, WARM_UP)?;
    let costs = game.play_while(venue, || watch(&game, players, length))?;
    Ok(game.finish(venue)?.report(title, &costs))
}

/// Lets the game go on, unless it collapses.
fn watch(game: &Game, players: u32, length: Duration) -> Result<()> {
    let (least_share, stretch) = COLLAPSE;
    let due = f64::from(players) * USUAL_PACE * stretch.as_secs_f64();
    let started = Instant::now();
    while started.elapsed() + stretch <= length {
        let before = game.dials().answers();
        std::thread::sleep(stretch);
        let share = (game.dials().answers() - before) as f64 / due;
        let percent = 100.0 * share;
        ensure!(share >= least_share, "{percent:.0}% of actions answered");
    }
    std::thread::sleep(length.saturating_sub(started.elapsed()));
    Ok(())
}

/// The figures of the largest size that held, or else of the smallest, with a row for every size.
fn summarise(mut trials: Vec<Trial>, title: String, seed: u64) -> Report {
    let rows: Vec<_> = trials.iter().map(Trial::row).collect();
    let largest = trials.iter().rposition(Trial::holds);
    let players = largest.map_or(0, |place| trials[place].players);

    let shown = trials.remove(largest.unwrap_or(0)).outcome;
    let mut report = shown.unwrap_or_else(|_| {
        let mut blank = Report::new(title, seed, Findings::default(), 0.0);
        blank.add("players", 0, "");
        blank
    });
    for other in trials.iter().flat_map(|trial| &trial.outcome) {
        report.add_findings(other.findings());
    }
    report.set("players", players);
    report.set_badness(-f64::from(players));
    report.heading("The search");
    (rows.into_iter()).for_each(|row| report.add_row("sizes", row));
    report
}

impl Trial {
    fn figure(&self, key: &str) -> Option<f64> {
        self.outcome.as_ref().ok()?.get(key)
    }

    fn broken_limits(&self) -> Vec<String> {
        let is_broken = |(key, most): &(&str, f64)| self.figure(key).is_none_or(|it| it > *most);
        let broken = LIMITS.into_iter().filter(is_broken);
        broken
            .map(|(key, most)| format!("{key} > {most}"))
            .collect()
    }

    fn holds(&self) -> bool {
        self.broken_limits().is_empty()
    }

    fn verdict(&self) -> String {
        match &self.outcome {
            Err(error) => format!("collapsed: {error:#}"),
            Ok(_) if self.holds() => "holds".to_owned(),
            Ok(_) => self.broken_limits().join(", "),
        }
    }

    fn row(&self) -> Row {
        let mut row = vec![("players", self.players.into())];
        row.extend(COLUMNS.map(|key| (key, self.figure(key).into())));
        row.push(("verdict", self.verdict().into()));
        row
    }
}
