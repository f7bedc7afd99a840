//! The busy world: the main job, at the size of a studio's largest worlds.

use std::time::Duration;

use anyhow::Result;

use crate::Options;
use crate::lanternfall::{Game, Size, USUAL_TOWN};
use crate::report::Report;
use crate::venue::Venue;

const PLAYERS: u32 = 5000;
const GIGABYTES: f64 = 1.0;
const SECONDS: u64 = 60;

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let venue = Venue::open(options, "lanternfall")?;
    let game = Game::start(&venue, size(options), seed)?;
    game.warm_up();

    let length = length(options);
    eprintln!("Measuring for {length:?}");
    let costs = game.play(&venue, length)?;

    let history = game.finish(&venue)?;
    let mut report = history.report(format!("busy-world: {}", venue.describe()), &costs);
    if let Some(backup) = &venue.backup {
        backup.check(&venue.cluster, &venue.world, &mut report)?;
    }
    Ok(report)
}

pub(super) fn size(options: &Options) -> Size {
    Size {
        players: options.players.unwrap_or(PLAYERS),
        gigabytes: options.gb.unwrap_or(GIGABYTES),
        town: USUAL_TOWN,
    }
}

pub(super) fn length(options: &Options) -> Duration {
    Duration::from_secs(options.seconds.unwrap_or(SECONDS))
}
