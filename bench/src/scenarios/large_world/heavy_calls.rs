//! The busy world with costly calls: a restart, an absence and a rebuild under load, and then a cold start.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use reprise_harness::LocalCluster;

use super::gauge::Gauge;
use super::{busy_world, cold_start, rebuild};
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Game, Replies, Size, USUAL_PACE};
use crate::owner::Owner;
use crate::report::Report;
use crate::venue::Venue;

const GIGABYTES: f64 = 2.0;
/// The length of the measured play, and again of a replica's absence.
const SECONDS: u64 = 60;
/// The sizes of the large rows, of which there are ten each.
const CHRONICLE_KILOBYTES: [u32; 7] = [16, 32, 64, 125, 250, 500, 1000];

const FULL_GIGABYTES: f64 = 4.0;
/// How busy the thread is made: first by calls alone, and then with the background job, which yields to them.
const FULL_LOADS: [f64; 2] = [0.82, 0.92];
/// For each of those, the pace is corrected this many times, each after so long.
const PACE_STEPS: (usize, Duration) = (4, Duration::from_secs(2));

#[derive(Args)]
pub(crate) struct Plan {
    /// Fills the world's thread to 90%, with quicker players and a background job, over 4 GB
    #[arg(long)]
    full: bool,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        run(self.full, options, seed)
    }
}

fn run(is_full: bool, options: &Options, seed: u64) -> Result<Report> {
    let mut venue = Venue::open(options, "prospecting")?;
    venue.nodes()?;
    let world = venue.world.clone();
    let gigabytes = if is_full { FULL_GIGABYTES } else { GIGABYTES };
    let size = Size {
        gigabytes: options.gb.unwrap_or(gigabytes),
        ..busy_world::size(options)
    };
    let chronicles = CHRONICLE_KILOBYTES.repeat(10);
    let row_bytes = size.gigabytes * 1e9 + f64::from(chronicles.iter().sum::<u32>()) * 1e3;
    Owner::connect(&venue)?.call_all("load_chronicle", (0_u64..).zip(chronicles))?;
    let game = Game::start(&venue, size, seed)?;
    game.gather_with("prospect")?;
    game.warm_up();
    if is_full {
        fill_thread(&game, &venue)?;
    }

    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));
    let (mut gauge, end) = (Gauge::new(), clock::now() + length);
    let nodes = venue.local.as_ref().expect("the nodes are ours");
    let costs = game.play_while(&venue, || {
        gauge.watch_until("play", nodes, || clock::now() >= end)
    })?;
    let playing_bytes = gauge.most_resident_bytes;

    let nodes = venue.nodes()?;
    let restart = timed("Restarting a replica", || {
        restart_after(Duration::ZERO, nodes, &world, &mut gauge)
    })?;
    let comeback = timed("Keeping a replica away", || {
        restart_after(length, nodes, &world, &mut gauge)
    })?;
    let rebuild = timed("Wiping a replica", || rebuild(nodes, &world, &mut gauge))?;
    let ending = game.end()?;
    let cold_start = timed("Starting every node from cold", || {
        Ok(cold_start::run(nodes, &world, &mut gauge)?.window)
    })?;

    Owner::connect(&venue)?.call_all("end_chores", [()])?;
    let history = ending.check(&venue)?;
    let mut report = history.report(format!("heavy-calls: {}", venue.describe()), &costs);
    report.heading("Recovery");
    let meaning = "15, or 20 if full; a killed replica, under load";
    report.add("restart_s", clock::seconds(&restart), meaning);
    report.add(
        "return_s",
        clock::seconds(&comeback),
        "the same, after an absence as long as the play",
    );
    let meaning = "30, or 40 if full; a wiped replica, under load";
    report.add("rebuild_s", clock::seconds(&rebuild), meaning);
    let healing = [&restart, &comeback, &rebuild].into_iter();
    let healing = Replies::of(healing.flat_map(|it| history.deeds(it)));
    let p99 = healing.waits.percentile_ms(99.0);
    report.add("healing_reply_p99_ms", p99, "during those three");
    report.add("healing_misses", healing.misses, "the same");
    let meaning = "15, or 20 if full; all three, with nothing cached";
    report.add("cold_start_s", clock::seconds(&cold_start), meaning);
    report.add(
        "playing_memory_over_rows",
        playing_bytes as f64 / row_bytes,
        "any node's most during play",
    );
    report.add(
        "memory_over_rows",
        gauge.most_resident_bytes as f64 / row_bytes,
        "2; its most at any stage",
    );
    Ok(report)
}

/// Finds the pace by measuring, so that the thread is as full on any machine and with any build.
fn fill_thread(game: &Game, venue: &Venue) -> Result<()> {
    let mut pace = USUAL_PACE;
    let mut fill_to = |wanted: f64| {
        (0..PACE_STEPS.0).try_for_each(|_| {
            let load = game.play(venue, PACE_STEPS.1)?.thread_load;
            let load = load.context("no node says how busy its thread is")?;
            let percent = 100.0 * load;
            eprintln!("At {pace:.1} actions a second each, the thread is {percent:.0}% busy");
            pace *= wanted / load;
            game.set_pace(pace)
        })
    };
    fill_to(FULL_LOADS[0])?;
    Owner::connect(venue)?.call_all("begin_chores", [()])?;
    fill_to(FULL_LOADS[1])
}

fn timed(stage: &str, run: impl FnOnce() -> Result<Window>) -> Result<Window> {
    eprintln!("{stage}");
    let window = run()?;
    eprintln!("Serving again after {:.1} s", clock::seconds(&window));
    Ok(window)
}

/// From the start of a replica that was killed, until it is current and serving.
fn restart_after(
    absence: Duration,
    nodes: &mut LocalCluster,
    world: &str,
    gauge: &mut Gauge,
) -> Result<Window> {
    let replica = (nodes.primary(world)? + 1) % nodes.urls.len();
    nodes.kill(replica)?;
    std::thread::sleep(absence);

    let start = clock::now();
    nodes.restart(replica)?;
    gauge.watch_until("a restart", nodes, || nodes.is_current(replica, world))?;
    Ok(start..clock::now())
}
