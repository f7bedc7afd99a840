//! The busy world over 20 GB: through two snapshots of each copy, a rebuild and a cold start.

mod cold_start;
mod gauge;
pub(crate) mod heavy_calls;

use anyhow::{Context, Result};
use reprise_harness::LocalCluster;

use super::busy_world;
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Game, History, Size};
use crate::report::Report;
use crate::venue::Venue;
use cold_start::{ColdStart, Replay};
use gauge::Gauge;

const GIGABYTES: f64 = 20.0;
const SNAPSHOTS: usize = 2;
const BYTES_PER_ROW: f64 = 200.0;

/// When each stage ran, and what it took.
struct Stages {
    size: Size,
    load: Window,
    /// The least that any node held during play.
    steady_bytes: u64,
    gauge: Gauge,
    rebuild: Window,
    cold_start: ColdStart,
}

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let mut venue = Venue::open(options, "lanternfall")?;
    venue.nodes()?;
    let world = venue.world.clone();
    let size = Size {
        gigabytes: options.gb.unwrap_or(GIGABYTES),
        ..busy_world::size(options)
    };
    let began = clock::now();
    let game = Game::start(&venue, size, seed)?;
    let load = began..clock::now();
    game.warm_up();

    eprintln!("Playing until each copy has taken {SNAPSHOTS} snapshots");
    let mut gauge = Gauge::new();
    let costs = game.play_while(&venue, || await_snapshots(&venue, &mut gauge))?;
    let steady_bytes = gauge.least_resident_bytes;

    eprintln!("Wiping a replica");
    let rebuild = rebuild(venue.nodes()?, &world, &mut gauge)?;

    let ending = game.end()?;
    eprintln!("Starting every node from cold");
    let cold_start = cold_start::run(venue.nodes()?, &world, &mut gauge)?;
    let history = ending.check(&venue)?;

    let mut report = history.report(format!("large-world: {}", venue.describe()), &costs);
    let stages = Stages {
        size,
        load,
        steady_bytes,
        gauge,
        rebuild,
        cold_start,
    };
    stages.report(&history, &mut report);
    Ok(report)
}

/// Only those count that were begun from now on.
fn await_snapshots(venue: &Venue, gauge: &mut Gauge) -> Result<()> {
    let nodes = venue.local.as_ref().expect("the nodes are ours");
    let status = nodes.status(nodes.primary(&venue.world)?, &venue.world)?;
    let start = status["position"].as_u64().context("no position")?;

    let has_enough = |node| {
        let log = nodes.log(node).unwrap_or_default();
        let positions = log.lines().filter_map(snapshot_position);
        positions.filter(|position| *position > start).count() >= SNAPSHOTS
    };
    gauge.watch_until("snapshots", nodes, || (0..nodes.urls.len()).all(has_enough))
}

fn snapshot_position(line: &str) -> Option<u64> {
    let (_, rest) = line.split_once("snapshot at position ")?;
    rest.split_once(',')?.0.parse().ok()
}

/// From the start of a replica with an empty disk, until it is current and serving.
fn rebuild(nodes: &mut LocalCluster, world: &str, gauge: &mut Gauge) -> Result<Window> {
    let replica = (nodes.primary(world)? + 1) % nodes.urls.len();
    nodes.kill(replica)?;
    nodes.erase_mark(replica)?;
    nodes.wipe(replica)?;

    let start = clock::now();
    nodes.restart(replica)?;
    gauge.watch_until("a rebuild", nodes, || nodes.is_current(replica, world))?;
    Ok(start..clock::now())
}

impl Stages {
    fn report(&self, history: &History, report: &mut Report) {
        let (steady, rows) = (self.steady_bytes as f64, self.size.gigabytes * 1e9);
        report.heading("Each copy");
        report.add("rows", (rows / BYTES_PER_ROW) as u64, "of 200 bytes");
        report.add("resident_gb", steady / 1e9, "the least during play");
        let overhead = (steady - rows) / (rows / BYTES_PER_ROW);
        let meaning = "all that is not rows: indexes, log, sessions and sockets too";
        report.add("overhead_bytes_per_row", overhead, meaning);
        let peak = self.gauge.most_resident_bytes as f64 / steady;
        let meaning = "the most at any stage, over that";
        report.add("peak_memory_ratio", peak, meaning);
        let disk = self.gauge.most_disk_bytes as f64 / 1e9;
        report.add("disk_gb_per_copy", disk, "the most, log included");

        report.heading("Recovery");
        let meaning = "making the world, and letting players in";
        report.add("load_s", clock::seconds(&self.load), meaning);
        let meaning = "a wiped replica, under load";
        report.add("rebuild_s", clock::seconds(&self.rebuild), meaning);
        let outage = history.outage(&self.rebuild, self.rebuild.start);
        let p999 = outage.replies.waits.percentile_ms(99.9);
        report.add("rebuild_reply_p999_ms", p999, "meanwhile");
        let stall = outage.longest_stall.as_secs_f64() * 1000.0;
        report.add("rebuild_stall_ms", stall, "");

        let seconds = clock::seconds(&self.cold_start.window);
        let meaning = "until all three served, with nothing cached";
        report.add("cold_start_s", seconds, meaning);
        let Replay { from, to } = self.cold_start.replay;
        let actions = history.actions_between(from.0, to.0);
        let per_s = actions as f64 / clock::seconds(&(from.1..to.1));
        report.add("replayed", actions, "by the copy with the longest log");
        report.add("replay_per_s", per_s, "players' actions; timers are extra");
    }
}
