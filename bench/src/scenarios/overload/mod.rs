//! Overload: the busy world's players act twice as fast as the world can answer.
//!
//! What it can take is found in the same run, by raising the pace until answers stop rising with
//! it. The players are then no longer the busy world's, so the report says how much of what they did
//! was committed, and whether the load generator kept up.

mod deaf;

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use reprise_types::Moment;

use super::busy_world;
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Game, History, Replies, USUAL_PACE};
use crate::report::Report;
use crate::venue::Venue;
use deaf::Deaf;

const SECONDS: u64 = 20;
const DEAF_ONE_IN: u32 = 20;
const STEADY: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_secs(2);
const STEP_FACTOR: f64 = 1.3;
/// A step is too much when less than this share of its actions is answered during it.
const KEEPING_UP: f64 = 0.9;
/// The search ends after so many such steps in a row, since one may be only a hiccup.
const STEPS_TOO_MUCH: u32 = 3;
const AFTERMATH: Duration = Duration::from_secs(10);
const MEMORY_SAMPLE_GAP: Duration = Duration::from_millis(100);
/// Things are normal in a slice that has no miss, and a p99 within this factor of the steady one.
const NORMAL_FACTOR: f64 = 2.0;
/// And within this, however bad the steady one was.
const NORMAL_MS: f64 = 100.0;
const SLICE: Duration = Duration::from_millis(500);

struct Trial {
    steady: Window,
    /// The step with the most answers.
    peak: Window,
    overload: Window,
    aftermath: Window,
    /// The steady memory and the most at any time in the overload, if the nodes are ours.
    memory: Option<(u64, u64)>,
}

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    // The players must be able to outrun three nodes.
    let threads = options
        .threads
        .or(Some(crate::venue::cores().div_ceil(2) as u32));
    let venue = Venue::open(
        &Options {
            threads,
            ..options.clone()
        },
        "lanternfall",
    )?;
    let size = busy_world::size(options);
    let game = Game::start(&venue, size, seed)?;
    let deaf = (0..size.players / DEAF_ONE_IN).map(|number| Deaf::connect(&venue, number));
    let mut deaf: Vec<_> = deaf.collect::<Result<_>>()?;
    game.warm_up();
    let steady = game.play(&venue, STEADY)?.window;
    let steady_memory = memory(&venue)?;

    let (peak, peak_per_s) = find_peak(&game, &venue, size.players)?;
    game.set_pace(USUAL_PACE)?;
    sleep(STEADY);

    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));
    eprintln!(
        "Offering {:.0} actions a second for {length:?}",
        2.0 * peak_per_s
    );
    for (seat, client) in (0..).step_by(DEAF_ONE_IN as usize).zip(&mut deaf) {
        client.watch(game.view_of(seat))?;
    }
    game.set_pace(2.0 * peak_per_s / f64::from(size.players))?;
    let (overload, most) = watch_memory(&venue, length)?;
    game.set_pace(USUAL_PACE)?;
    let (aftermath, most_after) = watch_memory(&venue, AFTERMATH)?;
    drop(deaf);

    let memory = steady_memory.zip(most.max(most_after));
    let trial = Trial {
        steady,
        peak,
        overload,
        aftermath,
        memory,
    };
    let history = game.finish(&venue)?;
    Ok(trial.report(format!("overload: {}", venue.describe()), &history))
}

fn find_peak(game: &Game, venue: &Venue, players: u32) -> Result<(Window, f64)> {
    let (mut pace, mut too_much, mut best) = (USUAL_PACE, 0, (Window::default(), 0.0));
    loop {
        game.set_pace(pace)?;
        let before = game.answers()?;
        let window = game.play(venue, STEP)?.window;
        let per_s = (game.answers()? - before) as f64 / clock::seconds(&window);

        let offered = pace * f64::from(players);
        eprintln!("Offered {offered:.0} actions a second; {per_s:.0} were answered");
        if per_s > best.1 {
            best = (window, per_s);
        }
        too_much = if per_s < KEEPING_UP * offered {
            too_much + 1
        } else {
            0
        };
        if too_much == STEPS_TOO_MUCH {
            anyhow::ensure!(best.1 > 0.0, "the world answers nothing");
            return Ok(best);
        }
        pace *= STEP_FACTOR;
    }
}

fn watch_memory(venue: &Venue, length: Duration) -> Result<(Window, Option<u64>)> {
    let (start, mut most) = (clock::now(), None);
    while clock::now() < start + length {
        sleep(MEMORY_SAMPLE_GAP);
        most = most.max(memory(venue)?);
    }
    Ok((start..clock::now(), most))
}

fn memory(venue: &Venue) -> Result<Option<u64>> {
    Ok(venue.usage()?.map(|usage| usage.resident_bytes))
}

impl Trial {
    fn report(&self, title: String, history: &History) -> Report {
        let [steady, peak, overload] =
            [&self.steady, &self.peak, &self.overload].map(|it| Replies::of(history.deeds(it)));
        let rate = |count: u64, window| count as f64 / clock::seconds(window);
        let commits = |window| {
            rate(
                history.deeds(window).filter(|it| it.is_committed()).count() as u64,
                window,
            )
        };
        let (peak_per_s, goodput) = (
            rate(peak.answers(), &self.peak),
            rate(overload.answers(), &self.overload),
        );
        let steady_p99 = steady.waits.percentile_ms(99.0);

        let mut report = history.blank_report(title, -goodput / peak_per_s);
        report.add(
            "goodput_ratio",
            goodput / peak_per_s,
            "answers a second, over those at the peak",
        );
        let recovered = self.recovery(history, NORMAL_MS.min(steady_p99 * NORMAL_FACTOR));
        let recovery = recovered.map(|at| at.since(self.aftermath.start).as_secs_f64());
        report.add(
            "recovery_s",
            recovery,
            "until a second of no misses and a p99 within twice the steady one",
        );
        let ratio = self
            .memory
            .map(|(steady, most)| most as f64 / steady as f64);
        report.add("peak_memory_ratio", ratio, "all nodes together");

        report.heading("The overload");
        report.add("peak_per_s", peak_per_s, "what the world can take");
        let offered = rate(overload.waits.count(), &self.overload);
        report.add("offered_ratio", offered / peak_per_s, "2");
        report.add(
            "commit_ratio",
            commits(&self.overload) / commits(&self.peak),
            "as goodput, but only what no rule denied",
        );
        let answered = history.deeds(&self.overload).filter(|it| it.is_answered());
        let answered = Replies::of(answered).waits;
        report.add(
            "answered_p50_ms",
            answered.percentile_ms(50.0),
            "of those that were not refused",
        );
        report.add("answered_p99_ms", answered.percentile_ms(99.0), "");
        report.add("steady_p99_ms", steady_p99, "before it");
        report.add(
            "reconnections",
            history.reconnections(&self.overload),
            "players who lost their node",
        );
        report.add(
            "generator_lag_p99_ms",
            overload.lags.percentile_ms(99.0),
            "if it is long, the players were the limit",
        );
        history.report_troubles(&mut report);
        report
    }

    fn recovery(&self, history: &History, normal_ms: f64) -> Option<Moment> {
        let after: Vec<_> = history.deeds(&self.aftermath).collect();
        let is_normal = |start: Moment| {
            let slice = start..start + SLICE;
            let replies = Replies::of(after.iter().copied().filter(|it| it.is_due_in(&slice)));
            replies.misses == 0 && replies.waits.percentile_ms(99.0) <= normal_ms
        };
        let starts = (0..).map(|number| self.aftermath.start + SLICE * number);
        (starts.take_while(|&start| start + SLICE * 2 <= self.aftermath.end))
            .find(|&start| is_normal(start) && is_normal(start + SLICE))
    }
}
