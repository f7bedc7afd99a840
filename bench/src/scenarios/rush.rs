//! Rush: the busy world, with short bursts of five times its load, and one stall of every disk.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};

use super::busy_world;
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::{Burst, Game, History};
use crate::report::Report;
use crate::venue::Venue;

const STEADY: Duration = Duration::from_secs(5);
/// From the start of one disturbance to the next.
const PERIOD: Duration = Duration::from_secs(10);
const BURST: Duration = Duration::from_millis(300);
const BURST_FACTOR: u32 = 5;
/// How long before a burst the players are told of it.
const NOTICE: Duration = Duration::from_secs(1);
const STALL: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_secs(1);
/// Things are normal in a slice that has no miss, and a p99 within this factor of the steady one.
const NORMAL_FACTOR: f64 = 2.0;
const SLICE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct Plan {
    /// Ends with one more disturbance: a replica's process is paused for a second
    #[arg(long)]
    pause: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disturbance {
    Burst,
    Stall,
    Pause,
}

/// A disturbance, and the calm until the next.
struct Trial {
    disturbance: Disturbance,
    during: Window,
    calm: Window,
    /// The part of the players that the fullest node was left with.
    fullest_share: f64,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    let mut venue = Venue::open(&busy_world::lean(options), "lanternfall")?;
    let game = Game::start(&venue, busy_world::size(options), seed)?;
    game.warm_up();
    let steady = game.play(&venue, STEADY)?.window;

    let bursts = (busy_world::length(options).as_secs()).div_ceil(PERIOD.as_secs()) as usize;
    let mut disturbances = vec![Disturbance::Burst; bursts];
    disturbances.insert(bursts / 2, Disturbance::Stall);
    disturbances.extend(plan.pause.then_some(Disturbance::Pause));
    let trials = (disturbances.into_iter()).map(|it| it.try_out(&game, &mut venue));
    let trials: Vec<_> = trials.collect::<Result<_>>()?;

    let history = game.finish(&venue)?;
    let title = format!("rush: {}", venue.describe());
    Ok(report(title, &history, &steady, &trials))
}

impl Disturbance {
    fn try_out(self, game: &Game, venue: &mut Venue) -> Result<Trial> {
        let start = clock::now() + NOTICE;
        if self == Self::Burst {
            game.plan_burst(Burst {
                start,
                length: BURST,
                factor: BURST_FACTOR,
            })?;
        }
        sleep(start.since(clock::now()));
        self.deal(venue)?;
        let end = clock::now();
        sleep((start + (PERIOD - NOTICE)).since(end));

        let nodes = 0..venue.cluster.urls.len();
        let players = nodes.map(|node| venue.cluster.players(node, &venue.world));
        let players: Vec<_> = players.collect::<Result<_>>()?;
        eprintln!("{self:?}: the nodes are left with {players:?} players");
        let most = players.iter().max().context("there are no nodes")?;
        Ok(Trial {
            disturbance: self,
            during: start..end,
            calm: end..clock::now(),
            fullest_share: *most as f64 / players.iter().sum::<u64>() as f64,
        })
    }

    fn deal(self, venue: &mut Venue) -> Result<()> {
        let mut all = 0..venue.cluster.urls.len();
        match self {
            Self::Burst => {
                sleep(BURST);
                Ok(())
            }
            Self::Stall => {
                let nodes = venue.nodes()?;
                all.clone().try_for_each(|node| nodes.stall(node))?;
                sleep(STALL);
                all.try_for_each(|node| nodes.unstall(node))
            }
            Self::Pause => {
                let replica = (venue.cluster.primary(&venue.world)? + 1) % all.end;
                venue.nodes()?.pause(replica)?;
                sleep(PAUSE);
                venue.nodes()?.resume(replica)
            }
        }
    }
}

impl Trial {
    /// Until two slices in a row are normal. If none are, it is all of the calm.
    fn recovery_s(&self, history: &History, normal_ms: f64) -> f64 {
        let is_normal = |start| {
            let replies = history.replies(&(start..start + SLICE));
            replies.misses == 0 && replies.waits.percentile_ms(99.0) <= normal_ms
        };
        let starts = (0..).map(|number| self.calm.start + SLICE * number);
        let recovered = (starts.take_while(|&start| start + SLICE * 2 <= self.calm.end))
            .find(|&start| is_normal(start) && is_normal(start + SLICE));
        clock::seconds(&(self.calm.start..recovered.unwrap_or(self.calm.end)))
    }

    fn window(&self) -> Window {
        self.during.start..self.calm.end
    }
}

fn report(title: String, history: &History, steady: &Window, trials: &[Trial]) -> Report {
    let steady_ms = history.replies(steady).waits.percentile_ms(99.0);
    let recovery = |trial: &Trial| trial.recovery_s(history, steady_ms * NORMAL_FACTOR);
    let refused = |trial: &Trial| {
        let window = trial.window();
        history.deeds(&window).filter(|it| it.is_refused()).count()
    };
    let slowest = trials.iter().map(recovery).fold(0.0, f64::max);
    let fullest = trials.iter().map(|it| it.fullest_share).fold(0.0, f64::max);

    let mut report = history.blank_report(title, slowest);
    report.add("refused", trials.iter().map(refused).sum::<usize>(), "0");
    let meaning = "at most 1, until no miss and a p99 within twice the steady one";
    report.add("recovery_s", slowest, meaning);
    let meaning = "at most 0.45, a second before the next disturbance";
    report.add("fullest_node_share", fullest, meaning);
    report.add("steady_p99_ms", steady_ms, "before the first");

    for (number, trial) in (1..).zip(trials) {
        let (window, key) = (trial.window(), |name| format!("trial_{number}_{name}"));
        let outage = history.outage(&window, window.start);
        report.heading(match trial.disturbance {
            Disturbance::Burst => "Five times the load for 300 ms",
            Disturbance::Stall => "No disk flushes for 2 s",
            Disturbance::Pause => "A replica is paused for 1 s",
        });
        report.add(key("refused"), refused(trial), "");
        report.add(key("recovery_s"), recovery(trial), "");
        report.add(key("fullest_share"), trial.fullest_share, "");
        report.add(key("reconnections"), history.reconnections(&window), "");
        report.add(key("views_reloaded"), outage.reloaded, "");
        let lag = outage.replies.lags.percentile_ms(99.0);
        report.add(key("generator_lag_p99_ms"), lag, "");
    }
    history.report_troubles(&mut report);
    report
}
