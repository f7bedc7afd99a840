//! The busy world with other views: boxes, groups, and rankings that a long job rewrites.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use super::busy_world;
use crate::Options;
use crate::clock;
use crate::lanternfall::{Game, Replies, Shape, Size};
use crate::owner::Owner;
use crate::report::Report;
use crate::venue::Venue;

const BOXES_PLAYERS: u32 = 7500;
const VETERANS_PER_CALL: u64 = 500;
/// How long after the job begins the primary is killed, and how long the figures of the kill run.
const KILL_AFTER: Duration = Duration::from_secs(1);
const KILL_AFTERMATH: Duration = Duration::from_secs(3);
const JOB_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub(crate) struct Rankings {
    /// The rows that the job rewrites
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..1 << 23))]
    veterans: u64,
}

pub(crate) fn run_boxes(options: &Options, seed: u64) -> Result<Report> {
    let options = Options {
        players: options.players.or(Some(BOXES_PLAYERS)),
        ..options.clone()
    };
    play("boxes", Shape::Boxes, &options, seed)
}

pub(crate) fn run_groups(options: &Options, seed: u64) -> Result<Report> {
    play("groups", Shape::Groups, options, seed)
}

fn open(shape: Shape, options: &Options) -> Result<(Venue, Size)> {
    let size = Size {
        shape,
        ..busy_world::size(options)
    };
    Ok((
        Venue::open(&busy_world::lean(options), shape.module())?,
        size,
    ))
}

fn play(name: &str, shape: Shape, options: &Options, seed: u64) -> Result<Report> {
    let (venue, size) = open(shape, options)?;
    let game = Game::start(&venue, size, seed)?;
    game.warm_up();

    let length = busy_world::length(options);
    eprintln!("Measuring for {length:?}");
    let costs = game.play(&venue, length)?;
    let history = game.finish(&venue)?;

    let mut report = history.report(format!("{name}: {}", venue.describe()), &costs);
    report.add(
        "dropped_clients",
        history.dropped_clients(&costs.window),
        "0",
    );
    Ok(report)
}

/// The busy world's figures are of the calm before the job, since a killed node's counters are lost.
pub(crate) fn run_rankings(plan: &Rankings, options: &Options, seed: u64) -> Result<Report> {
    let (mut venue, size) = open(Shape::Rankings, options)?;
    let owner = Owner::connect(&venue)?;
    eprintln!("Loading {} veterans", plan.veterans);
    let firsts = (0..plan.veterans).step_by(VETERANS_PER_CALL as usize);
    let calls = firsts.map(|first| (first, VETERANS_PER_CALL.min(plan.veterans - first)));
    owner.call_all("load_veterans", calls)?;
    let game = Game::start(&venue, size, seed)?;
    game.warm_up();

    let half = busy_world::length(options) / 2;
    eprintln!("Measuring for {half:?}, and then through the job");
    let calm = game.play(&venue, half)?;

    let began_at = clock::now();
    owner.call_all("end_season", [()])?;
    sleep(KILL_AFTER);
    let primary = venue.cluster.primary(&venue.world)?;
    let kill = clock::now()..clock::now() + KILL_AFTERMATH;
    venue.nodes()?.kill(primary)?;
    let ranked = || owner.query::<u64>("SELECT ranked FROM season").ok();
    let is_done = || ranked().filter(|it| *it == [plan.veterans]);
    reprise_harness::wait_for("the job to end", JOB_TIMEOUT, is_done)?;
    let job = began_at..clock::now();
    sleep((began_at + half).max(kill.end).since(clock::now()));
    let whole = calm.window.start..clock::now();

    let ending = game.end()?;
    venue.nodes()?.restart(primary)?;
    let is_back = || {
        venue
            .cluster
            .is_current(primary, &venue.world)
            .then_some(())
    };
    reprise_harness::wait_for("the node to catch up", JOB_TIMEOUT, is_back)?;
    let history = ending.check(&venue)?;

    let p99_ms = |window| {
        let deeds = history.deeds(window).filter(|it| !it.is_due_in(&kill));
        Replies::of(deeds).waits.percentile_ms(99.0)
    };
    let outage = history.outage(&whole, kill.start);
    let refused = history.deeds(&whole).filter(|it| it.is_refused()).count();

    let mut report = history.report(format!("rankings: {}", venue.describe()), &calm);
    report.set("reply_p99_ms", p99_ms(&whole));
    report.set_badness(p99_ms(&whole));
    report.heading("Through the job, and the loss of the primary");
    report.add("job_s", clock::seconds(&job), "");
    report.add("job_reply_p99_ms", p99_ms(&job), "outside the kill");
    let kill_ms = history.replies(&kill).waits.percentile_ms(99.0);
    report.add("kill_reply_p99_ms", kill_ms, "in the 3 s after it");
    report.add("refused", refused, "0");
    report.add("views_resumed", outage.resumed, "");
    report.add("views_reloaded", outage.reloaded, "0");
    report.add(
        "players_who_missed_events",
        history.players_who_missed_events(&whole),
        "0",
    );
    Ok(report)
}
