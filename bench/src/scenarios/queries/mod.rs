//! The live queries of many kinds of game, each on a new node, with 5,000 watchers and 1,000 actions a second.

mod game;
mod shapes;
mod watcher;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use reprise_harness::wait_for;

use self::game::{Game, Tables, Write};
use self::shapes::{ELABORATE, ORDINARY, Query, Shape};
use self::watcher::{Cues, Notes, Watcher, is_checked};
use crate::findings::{Findings, same_rows};
use crate::meter::metric;
use crate::owner::Owner;
use crate::report::Report;
use crate::swarm::Swarm;
use crate::venue::Venue;
use crate::{Options, clock};

const WATCHERS: u32 = 5000;
const SECONDS: u64 = 4;
const ACTIONS_PER_CALL: usize = 10;
const CALL_GAP: Duration = Duration::from_millis(10);
const WARMING_CALLS: usize = 20;
const WRITES_PER_LOAD: usize = 1000;
/// What one thread has for an action, if 5,000 players each act six times a second.
const AFFORDABLE_US: f64 = 33.0;
const RATE: Duration = Duration::from_millis(500);
/// For paced lanes to send what they have, and for the node's figures to catch up.
const SETTLING: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub(crate) struct Plan {
    /// Only these shapes, separated by commas
    #[arg(long, value_delimiter = ',')]
    shapes: Vec<String>,
    /// How many times 5,000 players' rows there are, for each run of a shape
    #[arg(long, value_delimiter = ',', default_value = "1,10", value_parser = clap::value_parser!(u32).range(1..=100))]
    scales: Vec<u32>,
}

/// One shape at one scale.
#[derive(Default)]
struct Figures {
    has_rate: bool,
    views_refused: usize,
    calls_refused: usize,
    watchers_closed: u32,
    reconnects: u32,
    views_us: f64,
    node_us: f64,
    mb: f64,
}

/// A node's counters.
struct Usage {
    views_s: f64,
    node_s: f64,
    resident_bytes: f64,
}

/// A shape that is being played.
struct Trial<'a> {
    venue: &'a Venue,
    owner: Owner,
    swarm: Swarm<Watcher>,
    notes: Notes,
    /// As the calls that have committed leave them.
    tables: Tables,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        let all = || ORDINARY.iter().chain(&ELABORATE);
        for name in &self.shapes {
            ensure!(
                all().any(|it| it.name == name),
                "there is no shape `{name}`"
            );
        }
        let module = Venue::module(options, "survey")?;
        let (mut findings, mut results, mut about) =
            (Findings::default(), Vec::new(), String::new());
        let is_wanted =
            |it: &&Shape| self.shapes.is_empty() || self.shapes.contains(&it.name.into());
        for shape in all().filter(is_wanted) {
            for &scale in &self.scales {
                let venue = Venue::local(options, "survey".to_owned(), 1, &[])?;
                venue.cluster.publish(&venue.world, &module)?;
                let figures = measure(
                    shape,
                    Game::new(scale, seed),
                    &venue,
                    options,
                    &mut findings,
                );
                let figures = figures.with_context(|| format!("in `{}`", shape.name))?;
                eprintln!(
                    "{} at {scale}: {:.0} µs an action",
                    shape.name, figures.views_us
                );
                results.push((shape.name, scale, figures));
                about = venue.describe();
            }
        }
        Ok(report(
            format!("queries: {about}"),
            seed,
            findings,
            &results,
        ))
    }
}

fn report(
    title: String,
    seed: u64,
    findings: Findings,
    results: &[(&str, u32, Figures)],
) -> Report {
    let shapes = |test: &dyn Fn(&str, &Figures) -> bool| {
        let of_each = results.chunk_by(|left, right| left.0 == right.0);
        of_each
            .filter(|runs| runs.iter().any(|it| test(it.0, &it.2)))
            .count()
    };
    let is_ordinary = |name: &str| ORDINARY.iter().any(|it| it.name == name);
    let worst = |figure: fn(&Figures) -> f64| {
        let ordinary = results.iter().filter(|it| is_ordinary(it.0));
        ordinary.map(|it| figure(&it.2)).fold(0.0, f64::max)
    };
    let total = |count: fn(&Figures) -> usize| results.iter().map(|it| count(&it.2)).sum::<usize>();

    let mut report = Report::new(title, seed, findings, worst(|it| it.views_us));
    report.add("shapes", shapes(&|_, _| true), "");
    report.add(
        "shapes_refused",
        shapes(&|_, it| it.views_refused > 0),
        "even with a rate; 0",
    );
    report.add("calls_refused", total(|it| it.calls_refused), "0");
    report.add(
        "watchers_closed",
        total(|it| it.watchers_closed as usize),
        "0",
    );
    report.heading("The shapes that have no rate");
    let costly = shapes(&|name, it| is_ordinary(name) && it.views_us > AFFORDABLE_US);
    report.add("shapes_over_33_us", costly, "at most 4");
    report.add(
        "worst_us_per_action",
        worst(|it| it.views_us),
        "at most 200",
    );
    report.add("worst_mb", worst(|it| it.mb), "");
    for &(name, scale, ref it) in results {
        let row = vec![
            ("shape", name.into()),
            ("scale", scale.into()),
            ("has_rate", it.has_rate.into()),
            ("us_per_action", it.views_us.into()),
            ("node_us", it.node_us.into()),
            ("mb", it.mb.into()),
            ("views_refused", it.views_refused.into()),
            ("calls_refused", it.calls_refused.into()),
            ("closed", it.watchers_closed.into()),
            ("reconnects", it.reconnects.into()),
        ];
        report.add_row("by_shape", row);
    }
    report
}

fn measure(
    shape: &Shape,
    mut game: Game,
    venue: &Venue,
    options: &Options,
    findings: &mut Findings,
) -> Result<Figures> {
    let (watchers, cues) = (
        options.players.unwrap_or(WATCHERS).min(WATCHERS),
        Arc::default(),
    );
    (shape.fill)(&mut game);
    let views = Vec::from_iter((0..watchers).map(|me| (shape.view)(&game.tables, me)));
    let owner = Owner::connect(venue)?;
    let endings = [String::new(), format!(" EVERY {} MS", RATE.as_millis())];
    let is_taken =
        |ending: &String| owner.guest_may_watch(venue, &(views[0][0].sql.clone() + ending));
    let Some(ending) = endings.into_iter().find(is_taken) else {
        let views_refused = views.len();
        return Ok(Figures {
            views_refused,
            ..Figures::default()
        });
    };

    let mut trial = Trial::seat(venue, owner, watchers, &cues, game.tables.clone())?;
    let loads = game.writes.chunks(WRITES_PER_LOAD).map(arguments);
    trial.owner.call_all("write", loads)?;
    let empty = Usage::settled(venue)?;
    let texts = |view: &Vec<Query>| view.iter().map(|it| it.sql.clone() + &ending).collect();
    (cues.views).get_or_init(|| (clock::now() + SETTLING, views.iter().map(texts).collect()));
    trial.wait_until("the views", |it| {
        it.watching as usize + it.refusals.len() == views.len()
    })?;

    let mut calls = std::iter::repeat_with(|| {
        game.writes.clear();
        (0..ACTIONS_PER_CALL).for_each(|_| (shape.act)(&mut game));
        game.writes.clone()
    });
    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));
    let count = length.div_duration_f64(CALL_GAP) as usize;
    let refused_early = trial.play(calls.by_ref().take(WARMING_CALLS).collect())?;
    let before = Usage::settled(venue)?;
    let refused = trial.play(calls.take(count).collect())?;
    let after = Usage::settled(venue)?;

    // No reply waits for a query that has a rate.
    std::thread::sleep(RATE * 4 * u32::from(!ending.is_empty()));
    cues.has_ended.store(true, Relaxed);
    let checked = (0..watchers).filter(|&it| is_checked(it)).count();
    trial.wait_until("the last changes", |it| it.views.len() == checked)?;
    trial.check(&views, findings);
    let micros =
        |seconds: f64| 1e6 * seconds / ((count - refused).max(1) * ACTIONS_PER_CALL) as f64;
    Ok(Figures {
        has_rate: !ending.is_empty(),
        views_refused: trial.notes.refusals.len(),
        calls_refused: refused_early + refused,
        watchers_closed: trial.notes.losses.len() as u32,
        reconnects: trial.notes.reconnects,
        views_us: micros(after.views_s - before.views_s),
        node_us: micros(after.node_s - before.node_s),
        mb: (after.resident_bytes - empty.resident_bytes) / 1e6,
    })
}

fn arguments(writes: &[Write]) -> (Vec<u32>,) {
    (writes.iter().flat_map(Write::numbers).collect(),)
}

impl<'a> Trial<'a> {
    /// The rules know players by their seats, so those come before any row.
    fn seat(
        venue: &'a Venue,
        owner: Owner,
        watchers: u32,
        cues: &Arc<Cues>,
        tables: Tables,
    ) -> Result<Self> {
        let (start, seed) = (clock::now(), rand::random::<u32>().into());
        let watcher = |number| Watcher::new(number, venue.guest(), seed, cues, start);
        let mut trial = Self {
            venue,
            owner,
            swarm: Swarm::start(venue, (0..watchers).map(watcher))?,
            notes: Notes::default(),
            tables,
        };
        trial.wait_until("the seats", |it| it.seated == watchers)?;
        (trial.notes.losses, trial.notes.reconnects) = (Vec::new(), 0);
        Ok(trial)
    }

    fn wait_until(&mut self, what: &str, test: impl Fn(&Notes) -> bool) -> Result<()> {
        wait_for(what, TIMEOUT, || {
            (self.swarm.take_notes().into_iter()).for_each(|it| self.notes.add(it));
            test(&self.notes).then_some(())
        })
    }

    /// Returns how many of the calls were refused.
    fn play(&mut self, calls: Vec<Vec<Write>>) -> Result<usize> {
        let have_run =
            (self.owner).call_in_order("write", calls.iter().map(|it| arguments(it)), CALL_GAP)?;
        let committed = calls.iter().zip(&have_run).filter(|it| *it.1);
        (committed.flat_map(|it| it.0)).for_each(|it| self.tables.apply(it));
        Ok(have_run.iter().filter(|it| !**it).count())
    }

    fn check(&mut self, views: &[Vec<Query>], findings: &mut Findings) {
        if let Some(refusal) = self.notes.refusals.first() {
            self.venue
                .announce(format_args!("A view was refused: {refusal}"));
        }
        for reason in BTreeSet::from_iter(self.notes.losses.iter().map(ToString::to_string)) {
            (self.venue).announce(format_args!("A watcher was closed: {reason}"));
        }
        for (watcher, found) in self.notes.views.drain(..) {
            for (query, rows) in views[watcher as usize]
                .iter()
                .zip(found.into_iter().flatten())
            {
                findings.note(same_rows(&query.sql, rows, (query.answer)(&self.tables)));
            }
        }
    }
}

impl Usage {
    fn settled(venue: &Venue) -> Result<Self> {
        std::thread::sleep(SETTLING);
        let page = venue.cluster.metrics(0, &venue.cluster.token)?;
        let views_s = metric(
            &page,
            "reprise_world_views_busy_seconds_total",
            &[("world", &venue.world)],
        );
        let polling = page
            .lines()
            .filter(|it| it.starts_with("reprise_polling_seconds_total"));
        let polling = polling.filter_map(|it| it.rsplit(' ').next()?.parse::<f64>().ok());
        let node = venue.usage()?.context("the node is on this machine")?;
        Ok(Self {
            views_s: views_s.unwrap_or(0.0),
            node_s: node.cpu.as_secs_f64() - polling.sum::<f64>(),
            resident_bytes: node.resident_bytes as f64,
        })
    }
}
