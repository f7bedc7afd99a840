//! The busy world with a crowd in it, which should slow neither itself nor anyone else.

use anyhow::Result;

use super::busy_world;
use crate::Options;
use crate::lanternfall::{Game, Size};
use crate::report::Report;
use crate::venue::Venue;

/// Of the busy world's 5,000 players.
const CROWD: u32 = 1000;

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let venue = Venue::open(options, "lanternfall")?;
    let size = Size {
        town: CROWD,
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
    report.add("crowd_watchers_mean", town.watchers_mean, "of an action");
    report.add("crowd_watcher_p99_ms", watcher_ms, "");
    report.add("crowd_reply_p99_ms", reply_ms, "");
    report.add("others_reply_p99_ms", others_ms, "");
    Ok(report)
}
