//! The busy world with costly calls: a restart, an absence and a rebuild under load, and then a cold start.

use std::time::Duration;

use anyhow::Result;
use reprise_harness::LocalCluster;

use super::gauge::Gauge;
use super::{busy_world, cold_start, rebuild};
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Game, Size};
use crate::owner::Owner;
use crate::report::Report;
use crate::venue::Venue;

const GIGABYTES: f64 = 2.0;
/// The length of the measured play, and again of a replica's absence.
const SECONDS: u64 = 60;
/// The sizes of the large rows, of which there are ten each.
const CHRONICLE_KILOBYTES: [u32; 7] = [16, 32, 64, 125, 250, 500, 1000];

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let mut venue = Venue::open(options, "prospecting")?;
    venue.nodes()?;
    let world = venue.world.clone();
    let size = Size {
        gigabytes: options.gb.unwrap_or(GIGABYTES),
        ..busy_world::size(options)
    };
    let chronicles = CHRONICLE_KILOBYTES.repeat(10);
    let row_bytes = size.gigabytes * 1e9 + f64::from(chronicles.iter().sum::<u32>()) * 1e3;
    Owner::connect(&venue)?.call_all("load_chronicle", (0_u64..).zip(chronicles))?;
    let game = Game::start(&venue, size, seed)?;
    game.gather_with("prospect")?;
    game.warm_up();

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

    let history = ending.check(&venue)?;
    let mut report = history.report(format!("heavy-calls: {}", venue.describe()), &costs);
    report.heading("Recovery");
    report.add("restart_s", restart, "15; a killed replica, under load");
    report.add(
        "return_s",
        comeback,
        "the same, after an absence as long as the play",
    );
    report.add("rebuild_s", rebuild, "30; a wiped replica, under load");
    report.add(
        "cold_start_s",
        cold_start,
        "15; all three, with nothing cached",
    );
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

fn timed(stage: &str, run: impl FnOnce() -> Result<Window>) -> Result<f64> {
    eprintln!("{stage}");
    let seconds = clock::seconds(&run()?);
    eprintln!("Serving again after {seconds:.1} s");
    Ok(seconds)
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
