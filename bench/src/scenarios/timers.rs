//! The busy world with a tick of 30 Hz, a background job that wants 40% of the thread in pieces of 2 ms, and
//! once, 300,000 ordinary timers that are due together. The module is `tests/modules/clockwork`.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{busy_world, thinkers};
use crate::lanternfall::Game;
use crate::latency::Latencies;
use crate::owner::Owner;
use crate::report::Report;
use crate::venue::Venue;
use crate::{Options, clock};

const FUSES: u32 = 300_000;
const FUSES_PER_CALL: u32 = 500;
/// For setting the fuses, before the measuring starts.
const SET_UP: Duration = Duration::from_secs(5);

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let (length, steps) = (busy_world::length(options), thinkers::steps_in_a_thought());
    let venue = Venue::open(&busy_world::lean(options), "clockwork")?;
    let game = Game::start(&venue, busy_world::size(options), seed)?;
    let (owner, wound_at) = (Owner::connect(&venue)?, clock::now());
    owner.call_all("wind_up", [(steps, SET_UP + length / 4)])?;
    let firsts = (1..=FUSES).step_by(FUSES_PER_CALL as usize);
    owner.call_all("lay_fuses", firsts.map(|it| (it, FUSES_PER_CALL)))?;
    std::thread::sleep((wound_at + SET_UP).since(clock::now()));

    let costs = game.play(&venue, length)?;
    owner.call_all("wind_down", [()])?;
    let wound_s = clock::seconds(&(wound_at..clock::now()));
    let ending = game.end()?;
    while !owner
        .query::<(u32,)>("SELECT id FROM fuse LIMIT 1")?
        .is_empty()
    {
        std::thread::sleep(Duration::from_millis(100));
    }
    let mut history = ending.check(&venue)?;

    let logbook = owner
        .query("SELECT chores, fuse_sum, fuse_late_us FROM logbook")?
        .pop();
    let (chores, fuse_sum, fuse_late_us): (u64, u64, u64) =
        logbook.context("there is no logbook")?;
    if fuse_sum != (1..=u64::from(FUSES)).sum::<u64>() {
        history.add_findings(["the timers of the burst did not each fire once".to_owned()]);
    }
    let (mut all, mut in_burst) = (Latencies::default(), Latencies::default());
    let pulses = owner.scan(
        "id, late_us, fuses_due",
        "pulse",
        u32::MAX.into(),
        |it: &(u64, u64, u64)| it.0,
    )?;
    for (_, late_us, fuses_due) in pulses {
        all.record(Duration::from_micros(late_us));
        if fuses_due > 0 {
            in_burst.record(Duration::from_micros(late_us));
        }
    }

    let mut report = history.report(format!("timers: {}", venue.describe()), &costs);
    report.heading("The timers");
    report.add(
        "tick_late_p99_ms",
        all.percentile_ms(99.0),
        "at most 15, by the time that its reducer sees",
    );
    report.add("ticks_in_burst", in_burst.count(), "that passed it");
    report.add("burst_drain_s", fuse_late_us as f64 / 1e6, "at most 5");
    report.add("job_pieces_per_s", chores as f64 / wound_s, "of 200");
    Ok(report)
}
