//! The busy world: the main job, at the size of a studio's largest worlds.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use reprise_builder::bundled_module;

use crate::Options;
use crate::clock::{self, Window};
use crate::console::Console;
use crate::lanternfall::{Game, History, Size, USUAL_TOWN};
use crate::report::Report;
use crate::venue::Venue;

const PLAYERS: u32 = 5000;
const SMALL_WORLD_PLAYERS: u32 = 500;
/// Few enough to spare the generator, and more than the one in twenty that the rules ask for.
const CHECK_ONE_IN: u32 = 16;
const GIGABYTES: f64 = 1.0;
const SECONDS: u64 = 60;
/// What follows the switch in the upgrade's figures, since that is when views cross it.
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Plan {
    /// A quarter of the way through, publishes a Lanternfall with two columns and an index more
    #[arg(long)]
    upgrade: bool,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    play("busy-world", plan, options, seed)
}

pub(crate) fn run_small(options: &Options, seed: u64) -> Result<Report> {
    let options = Options {
        players: options.players.or(Some(SMALL_WORLD_PLAYERS)),
        ..options.clone()
    };
    play("small-world", &Plan { upgrade: false }, &options, seed)
}

fn play(name: &str, plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    let next = (plan.upgrade.then(|| bundled_module("lanternfall-2"))).transpose()?;
    let venue = Venue::open(&lean(options), "lanternfall")?;
    let game = Game::start(&venue, size(options), seed)?;
    game.warm_up();

    let (length, mut upgrade) = (length(options), None);
    eprintln!("Measuring for {length:?}");
    let console = options.console.then(|| Console::open(&venue));
    let costs = game.play_while(&venue, || {
        let end = clock::now() + length;
        if let Some(module) = &next {
            sleep(length / 4);
            eprintln!("Upgrading");
            let start = clock::now();
            venue.cluster.publish(&venue.world, module)?;
            upgrade = Some(start..clock::now());
            sleep(AFTERMATH);
        }
        sleep(end.since(clock::now()));
        Ok(())
    })?;
    console.map(Console::close).transpose()?;

    let history = game.finish(&venue)?;
    let mut report = history.report(format!("{name}: {}", venue.describe()), &costs);
    if let Some(backup) = &venue.backup {
        backup.check(&venue.cluster, &venue.world, &mut report)?;
    }
    upgrade.inspect(|window| report_upgrade(&history, window, &mut report));
    Ok(report)
}

fn report_upgrade(history: &History, window: &Window, report: &mut Report) {
    report.heading("From the publish until a second after the switch");
    report.add("upgrade_s", clock::seconds(window), "until the switch");
    let outage = history.outage(&(window.start..window.end + AFTERMATH), window.start);
    let reply_ms = |percentile| outage.replies.waits.percentile_ms(percentile);
    let stall_ms = outage.longest_stall.as_secs_f64() * 1000.0;
    report.add("upgrade_reply_p99_ms", reply_ms(99.0), "");
    report.add(
        "upgrade_worst_gap_ms",
        reply_ms(100.0),
        "at most 50, for anyone",
    );
    report.add(
        "upgrade_stall_ms",
        stall_ms,
        "between two replies from one node",
    );
    report.add(
        "upgrade_views_broken",
        outage.resumed + outage.reloaded,
        "0",
    );
}

/// The same options, with most players keeping only their own rows.
pub(super) fn lean(options: &Options) -> Options {
    Options {
        check_one_in: options.check_one_in.or(Some(CHECK_ONE_IN)),
        ..options.clone()
    }
}

pub(super) fn size(options: &Options) -> Size {
    Size {
        players: options.players.unwrap_or(PLAYERS),
        gigabytes: options.gb.unwrap_or(GIGABYTES),
        town: USUAL_TOWN,
        shape: Default::default(),
    }
}

pub(super) fn length(options: &Options) -> Duration {
    Duration::from_secs(options.seconds.unwrap_or(SECONDS))
}
