//! Runaway logic: what the busy world's other actions suffer while one reducer after another loops.
//!
//! The module is `tests/modules/blight`, which is Lanternfall with some reducers added.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use reprise_types::input::Invocation;

use super::busy_world;
use super::caller::{self, Calls, Expected, start_callers};
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Game, History, Replies};
use crate::owner::Owner;
use crate::report::Report;
use crate::venue::Venue;

/// For each stretch.
const SECONDS: u64 = 15;
/// As many as there are calls in a second, so that barring callers one by one would not be enough.
const LONG_LOOPERS: u32 = 300;
/// How long after its cure a reducer may still be refused.
const CONVALESCENCE: Duration = Duration::from_secs(1);

/// When each thing went on.
struct Stretches {
    calm: Window,
    lone: Window,
    blight: Window,
    long: Window,
}

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let venue = Venue::open(options, "blight")?;
    let game = Game::start(&venue, busy_world::size(options), seed)?;
    game.gather_with("gather_or_loop")?;
    game.warm_up();
    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));

    eprintln!("Measuring four stretches of {length:?}");
    let calm = game.play(&venue, length)?.window;
    let (lone, lone_damage) = vandalise(&venue, "spin", 1, length, seed)?;
    let blight = blight(&venue, length)?;
    let (long, long_damage) = vandalise(&venue, "spin_long", LONG_LOOPERS, length, seed)?;

    let mut history = game.end()?.excuse_blight(&blight).check(&venue)?;
    history.add_findings(
        lone_damage
            .wrongs
            .iter()
            .chain(&long_damage.wrongs)
            .cloned(),
    );
    let stretches = Stretches {
        calm,
        lone,
        blight,
        long,
    };
    let title = format!("runaway: {}", venue.describe());
    Ok(report(
        title,
        &history,
        &stretches,
        [lone_damage, long_damage],
    ))
}

fn vandalise(
    venue: &Venue,
    reducer: &'static str,
    count: u32,
    length: Duration,
    seed: u64,
) -> Result<(Window, Calls)> {
    let start = clock::now();
    let invocation = Invocation {
        reducer: reducer.to_owned(),
        arguments: Default::default(),
    };
    let swarm = start_callers(venue, &invocation, Expected::OutOfBudget, count, seed)?;

    // Each spends its first second joining.
    sleep(caller::GAP + length);
    Ok((
        start + caller::GAP..clock::now(),
        Calls::merge(swarm.finish()?),
    ))
}

/// The cure is a change of data and not a publish, which would make the scheduler start afresh.
fn blight(venue: &Venue, length: Duration) -> Result<Window> {
    let (owner, start) = (Owner::connect(venue)?, clock::now());
    owner.call_all("set_blight", [true])?;
    sleep(length);
    owner.call_all("set_blight", [false])?;
    Ok(start..clock::now())
}

fn report(
    title: String,
    history: &History,
    stretches: &Stretches,
    [lone, long]: [Calls; 2],
) -> Report {
    let Stretches { calm, blight, .. } = stretches;
    let cured = blight.end + CONVALESCENCE;
    let others = |window: &Window| {
        let is_spared = window.start >= cured || window.end <= blight.start;
        Replies::of(
            history
                .deeds(window)
                .filter(|it| is_spared || !it.is_gather()),
        )
    };
    let troubled = [&stretches.lone, blight, &stretches.long];
    let replies = troubled.map(others);
    let p99s = replies.each_ref().map(|it| it.waits.percentile_ms(99.0));
    let worst = p99s.into_iter().fold(0.0, f64::max);
    let stall = troubled
        .map(|it| history.longest_stall(it))
        .into_iter()
        .max();
    let stop = lone.waits.percentile_ms(50.0) - replies[0].waits.percentile_ms(50.0);

    let mut report = history.blank_report(title, worst);
    report.add(
        "stop_ms",
        stop.max(0.0),
        "a looping call's median reply, less any other's",
    );
    report.add("others_reply_p99_ms", worst, "in the worst stretch");
    let stall = stall.unwrap_or_default().as_secs_f64() * 1000.0;
    report.add(
        "longest_stall_ms",
        stall,
        "between two replies from one node",
    );
    report.add(
        "others_misses",
        replies.iter().map(|it| it.misses).sum::<u64>(),
        "",
    );

    report.heading("The other actions' p99");
    let calm = others(calm);
    report.add(
        "calm_p99_ms",
        calm.waits.percentile_ms(99.0),
        "while nothing loops",
    );
    report.add("lone_p99_ms", p99s[0], "one looping call a second");
    report.add("blight_p99_ms", p99s[1], "every gather loops");
    report.add("long_p99_ms", p99s[2], "300 calls a second loop for 10 ms");
    report.add(
        "generator_lag_p99_ms",
        calm.lags.percentile_ms(99.0),
        "until an action was sent",
    );

    report.heading("The offenders");
    report.add(
        "loop_reply_p50_ms",
        lone.waits.percentile_ms(50.0),
        "the lone looping call",
    );
    report.add("lone_refused", lone.refusals, "");
    report.add("long_run", long.waits.count(), "");
    report.add("long_refused", long.refusals, "");
    let after = cured..stretches.long.end;
    let gathers = Replies::of(history.deeds(&after).filter(|it| it.is_gather()));
    report.add(
        "cured_gather_misses",
        gathers.misses,
        "from 1 s after the cure",
    );
    history.report_troubles(&mut report);
    report
}
