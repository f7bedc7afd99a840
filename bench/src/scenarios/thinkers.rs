//! Honest calls that are costly: 200 players each think for 2 ms once a second, beside the busy world's.

use std::time::{Duration, Instant};

use anyhow::Result;
use reprise_types::Data;
use reprise_types::input::Invocation;

use super::busy_world;
use super::caller::{Calls, Expected, start_callers};
use crate::Options;
use crate::lanternfall::Game;
use crate::report::Report;
use crate::venue::Venue;

const PLAYERS: u32 = 2000;
const THINKERS: u32 = 200;
const THOUGHT: Duration = Duration::from_millis(2);

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let options = Options {
        players: options.players.or(Some(PLAYERS)),
        ..busy_world::lean(options)
    };
    let (start, steps) = (seed | 1, steps_in_a_thought());
    let venue = Venue::open(&options, "clockwork")?;
    let game = Game::start(&venue, busy_world::size(&options), seed)?;
    let thought = Invocation {
        reducer: "think".to_owned(),
        arguments: (start, steps).to_packed().into(),
    };
    let thinkers = start_callers(
        &venue,
        &thought,
        Expected::Value(think(start, steps)),
        THINKERS,
        seed,
    )?;
    game.warm_up();
    let costs = game.play(&venue, busy_world::length(&options))?;
    let thoughts = Calls::merge(thinkers.finish()?);

    let mut history = game.finish(&venue)?;
    history.add_findings(thoughts.wrongs);
    let mut report = history.report(format!("thinkers: {}", venue.describe()), &costs);
    report.heading("The thinkers");
    report.add("thoughts", thoughts.waits.count(), "of 2 ms each");
    report.add("refused", thoughts.refusals, "0");
    report.add("thought_p99_ms", thoughts.waits.percentile_ms(99.0), "");
    Ok(report)
}

/// What the module's `think` should return.
fn think(start: u64, steps: u32) -> u64 {
    (0..steps).fold(start, |it, _| {
        (it ^ (it >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    })
}

/// How many steps take 2 ms on this machine. Each waits for the last, so a module is no slower at them.
pub(super) fn steps_in_a_thought() -> u32 {
    const TRIAL_STEPS: u32 = 200_000;
    let trial = |_| {
        let began = Instant::now();
        std::hint::black_box(think(std::hint::black_box(1), TRIAL_STEPS));
        began.elapsed()
    };
    let best = (0..10).map(trial).min().expect("there are trials");
    (f64::from(TRIAL_STEPS) * THOUGHT.div_duration_f64(best)) as u32
}
