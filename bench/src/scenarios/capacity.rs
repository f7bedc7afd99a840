//! The busy world at one size after another, to find the largest that is still prompt.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;

use super::busy_world;
use crate::Options;
use crate::findings::Findings;
use crate::lanternfall::{Game, Size, USUAL_PACE, WARM_UP};
use crate::report::{Report, Row};
use crate::venue::{Venue, equal_share_of_cores};

/// The most that each figure may be, for a size to hold.
const LIMITS: [(&str, f64); 6] = [
    ("wrong_answers", 0.0),
    ("misses", 0.0),
    ("reply_p99_ms", 10.0),
    ("reply_p999_ms", 50.0),
    ("watcher_p99_ms", 50.0),
    ("longest_stall_ms", 100.0),
];
/// The share of the actions on the timetable that must be answered. Chance accounts for the rest.
const LEAST_RATE: f64 = 0.98;
const LEAST_WATCHERS: f64 = 50.0;
/// In the busiest place, from this many players on. A smaller world has a smaller town.
const LEAST_IN_TOWN: (f64, u32) = (300.0, 5000);
/// What is shown of every size.
const COLUMNS: [&str; 13] = [
    "actions_per_s",
    "reply_p50_ms",
    "reply_p99_ms",
    "reply_p999_ms",
    "watcher_p99_ms",
    "longest_stall_ms",
    "misses",
    "watchers_mean",
    "thread_us_per_action",
    "generator_lag_p99_ms",
    "server_cores",
    "generator_cores",
    "stolen_percent",
];
/// A world has collapsed if it answers less than this share of the actions in such a stretch.
const COLLAPSE: (f64, Duration) = (0.8, Duration::from_secs(3));
/// How often a size is tried, while the host steals too much for it to count.
const ATTEMPTS: usize = 3;

#[derive(Args)]
pub(crate) struct Search {
    /// The first size, and how many players each one after it adds
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(1..))]
    step: u32,
    /// Starts with this many players in place of one step
    #[arg(long, conflicts_with = "players", value_parser = clap::value_parser!(u32).range(1..))]
    from: Option<u32>,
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
    let mut trials: Vec<Trial> = Vec::new();
    let mut title;
    let mut players = options.players.or(search.from).unwrap_or(search.step);
    let stopped_by = loop {
        // The generator's threads are counted from this.
        let sized = Options {
            players: Some(players),
            node_cores: options.node_cores.or(equal_share_of_cores(options)),
            ..busy_world::lean(options)
        };
        let venue = Venue::open(&sized, "lanternfall")?;
        title = format!("capacity: {}", venue.describe());
        let outcome = play(&venue, title.clone(), players, options, seed);
        let trial = Trial { players, outcome };
        eprintln!("{players} players: {}", trial.verdict());

        let goes_on = trial.holds() || search.until_collapse && trial.outcome.is_ok();
        let counts = trial.counts();
        trials.push(trial);
        let attempts = trials.iter().filter(|it| it.players == players).count();
        match (counts, goes_on) {
            _ if options.players.is_some() => break "--players",
            (false, _) if attempts == ATTEMPTS => break "stolen time",
            (false, _) => {}
            (true, true) => players += search.step,
            (true, false) => break "the limits",
        }
    };

    let mut report = summarise(trials, title, seed);
    report.add("stopped_by", stopped_by, "why no larger size was tried");
    Ok(report)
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
        let before = game.answers()?;
        std::thread::sleep(stretch);
        let share = (game.answers()? - before) as f64 / due;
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
        let offered = f64::from(self.players) * USUAL_PACE;
        let floors = [
            ("actions_per_s", (LEAST_RATE * offered).floor()),
            ("watchers_mean", LEAST_WATCHERS),
        ];
        let town =
            (self.players >= LEAST_IN_TOWN.1).then_some(("watchers_busiest", LEAST_IN_TOWN.0));
        let is_over = |(key, most): &(&str, f64)| self.figure(key).is_none_or(|it| it > *most);
        let is_under = |(key, least): &(&str, f64)| self.figure(key).is_none_or(|it| it < *least);
        let over = LIMITS.into_iter().filter(is_over);
        let under = floors.into_iter().chain(town).filter(is_under);
        (over.map(|(key, most)| format!("{key} > {most}")))
            .chain(under.map(|(key, least)| format!("{key} < {least}")))
            .collect()
    }

    /// A collapse is not measured, and always counts.
    fn counts(&self) -> bool {
        self.outcome.as_ref().map_or(true, Report::counts)
    }

    fn holds(&self) -> bool {
        self.counts() && self.broken_limits().is_empty()
    }

    fn verdict(&self) -> String {
        match &self.outcome {
            Err(error) => format!("collapsed: {error:#}"),
            Ok(_) if !self.counts() => "does not count: time was stolen".to_owned(),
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

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(key: &str, value: impl Into<serde_json::Value>) -> String {
        let mut report = Report::new(String::new(), 0, Findings::default(), 0.0);
        (LIMITS[1..].iter()).for_each(|(key, most)| report.add(*key, *most, ""));
        report.add("actions_per_s", 30_000, "");
        report.add("watchers_busiest", 300, "");
        report.add("watchers_mean", 50, "");
        report.add("counts", true, "");
        report.set(key, value);
        let (players, outcome) = (5000, Ok(report));
        Trial { players, outcome }.verdict()
    }

    #[test]
    fn a_prompt_size_holds_only_if_it_did_all_the_work_on_an_undisturbed_machine() {
        assert_eq!(verdict("misses", 0), "holds");
        assert_eq!(verdict("misses", 1), "misses > 0");
        assert_eq!(verdict("actions_per_s", 29_000), "actions_per_s < 29400");
        assert_eq!(verdict("watchers_busiest", 299), "watchers_busiest < 300");
        assert_eq!(verdict("watchers_mean", 49.9), "watchers_mean < 50");
        assert!(verdict("counts", false).starts_with("does not count"));
    }
}
