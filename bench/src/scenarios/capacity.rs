//! The busy world at one size after another, to find the largest that is still prompt.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;

use super::busy_world;
use super::search::{Criteria, Sizes, Trial, offered};
use crate::Options;
use crate::lanternfall::{Game, Size, USUAL_PACE, WARM_UP};
use crate::report::Report;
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
const CRITERIA: Criteria = Criteria {
    size: "players",
    ceilings: &LIMITS,
    columns: &COLUMNS,
};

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

pub(crate) fn run(search: &Search, options: &Options, seed: u64) -> Result<Report> {
    let sizes = Sizes {
        first: options.players.or(search.from).unwrap_or(search.step),
        step: options.players.is_none().then_some(search.step),
        until_collapse: search.until_collapse,
    };
    CRITERIA.search(&sizes, seed, |players| {
        // The generator's threads are counted from this.
        let sized = Options {
            players: Some(players),
            node_cores: options.node_cores.or(equal_share_of_cores(options)),
            ..busy_world::lean(options)
        };
        let venue = Venue::open(&sized, "lanternfall")?;
        let title = format!("capacity: {}", venue.describe());
        Ok(Trial {
            outcome: play(&venue, title.clone(), players, options, seed),
            title,
            size: players,
            floors: floors(players),
        })
    })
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

fn floors(players: u32) -> Vec<(&'static str, f64)> {
    let mut floors = vec![
        offered(f64::from(players) * USUAL_PACE),
        ("watchers_mean", LEAST_WATCHERS),
    ];
    floors.extend((players >= LEAST_IN_TOWN.1).then_some(("watchers_busiest", LEAST_IN_TOWN.0)));
    floors
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::findings::Findings;

    fn verdict(key: &str, value: impl Into<serde_json::Value>) -> String {
        let mut report = Report::new(String::new(), 0, Findings::default(), 0.0);
        (LIMITS[1..].iter()).for_each(|(key, most)| report.add(*key, *most, ""));
        report.add("actions_per_s", 30_000, "");
        report.add("watchers_busiest", 300, "");
        report.add("watchers_mean", 50, "");
        report.add("counts", true, "");
        report.set(key, value);
        CRITERIA.verdict(&Trial {
            title: String::new(),
            size: 5000,
            floors: floors(5000),
            outcome: Ok(report),
        })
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
