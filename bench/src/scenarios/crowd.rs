//! The busy world with a crowd in it, which should slow neither itself nor anyone else.

use anyhow::Result;

use super::busy_world;
use crate::Options;
use crate::lanternfall::{Game, Shape, Size};
use crate::report::Report;
use crate::venue::Venue;

/// Of the busy world's 5,000 players.
const CROWD: u32 = 2500;

#[derive(clap::Args)]
pub(crate) struct Plan {
    /// Has each player watch a box of their own, in place of chunks
    #[arg(long)]
    boxes: bool,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    let shape = if plan.boxes {
        Shape::Boxes
    } else {
        Shape::Chunks
    };
    let venue = Venue::open(&busy_world::lean(options), shape.module())?;
    let size = Size {
        town: CROWD,
        shape,
        ..busy_world::size(options)
    };
    let game = Game::start(&venue, size, seed)?;
    game.warm_up();

    let length = busy_world::length(options);
    eprintln!("Measuring for {length:?}");
    let costs = game.play(&venue, length)?;
    let history = game.finish(&venue)?;

    let town = history.town(&costs.window);
    let watcher_ms = town.watcher_waits.percentile_ms(99.0);
    let reply_ms = town.replies.waits.percentile_ms(99.0);
    let others_ms = town.others_replies.waits.percentile_ms(99.0);

    let mut report = history.report(format!("crowd: {}", venue.describe()), &costs);
    report.set_badness(watcher_ms);
    report.heading("The crowd, and everyone else");
    report.add(
        "crowd_players",
        size.players.min(2 * CROWD).div_ceil(2),
        "who share one home",
    );
    report.add("crowd_watchers_mean", town.watchers_mean, "of an action");
    report.add("crowd_watcher_p99_ms", watcher_ms, "");
    report.add("crowd_reply_p99_ms", reply_ms, "");
    report.add("others_reply_p99_ms", others_ms, "");
    Ok(report)
}
