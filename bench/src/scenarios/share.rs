//! One machine's share of a busy world whose players are too many for one load generator.
//!
//! The shares never talk to each other: they agree on a time to start, which also names the world.
//! So none has the whole record, and the model cannot check it. Run `busy-world` on the same cluster
//! for that.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;

use super::busy_world;
use crate::Options;
use crate::lanternfall::{ARRIVAL_GAP, Game, WARM_UP};
use crate::report::Report;
use crate::venue::Venue;

/// Which share this is. Every share is given the same options, but for its number.
#[derive(clap::Args)]
pub(crate) struct Plan {
    /// From 0. That one makes the world, and must have done so by the start
    #[arg(long)]
    number: u32,
    /// How many shares there are
    #[arg(long)]
    of: u32,
    /// When the first player arrives, in seconds since 1970
    #[arg(long)]
    start: u64,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    ensure!(plan.number < plan.of, "--number must be less than --of");
    ensure!(!options.url.is_empty(), "shares need a --url to meet at");
    let venue = Venue::elsewhere(options, format!("lanternfall_{}", plan.start))?;
    let size = busy_world::size(options);
    if plan.number == 0 {
        (venue.cluster).publish(&venue.world, &Venue::module(options, "lanternfall")?)?;
        Game::build(&venue, size, seed)?;
    }

    let start = UNIX_EPOCH + Duration::from_secs(plan.start);
    sleep_until(start).context("this share is too late for the start")?;
    let seats = (plan.number..size.players).step_by(plan.of as usize);
    let game = Game::admit(&venue, size, seats, seed.wrapping_add(plan.number.into()))?;
    let warm = start + ARRIVAL_GAP * size.players + WARM_UP;
    sleep_until(warm).context("the players took too long to enter")?;

    let costs = game.play(&venue, busy_world::length(options))?;
    let (Plan { number, of, .. }, machine) = (plan, venue.describe());
    let title = format!("share {number} of {of}, its own players only and unchecked: {machine}");
    let mut report = game.end()?.unchecked().report(title, &costs);
    report.set("wrong_answers", Json::Null);
    Ok(report)
}

pub(super) fn sleep_until(time: SystemTime) -> Result<()> {
    std::thread::sleep(time.duration_since(SystemTime::now())?);
    Ok(())
}
