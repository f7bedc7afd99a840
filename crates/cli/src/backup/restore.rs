//! `reprise restore` and `reprise fork`: a world is replayed to some point here, and then sent to the
//! cluster as the first few inputs of a new one.

use std::collections::{BTreeSet, VecDeque};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, ArchiveError};
use reprise_past::{Past, Point, State, Unrecorded};
use reprise_types::input::Restoration;
use reprise_types::{Position, TableId, wire};
use serde_json::{Value as Json, json};

use super::attempt::Attempt;
use super::outbox::{self, Successor};
use super::site::{Outcome, restore_each, side_by_side};
use crate::access::{Access, Testers};
use crate::api::{Cluster, Refusal, Request, Target, path_step};
use crate::output::{Output, plain};
use crate::past::live::{guarded, latest_position, state_at};
use crate::past::{Namesakes, Source, lives, point, show};

/// Small enough that the worlds which share a log with the new one hardly notice each.
pub(super) const STEP_BYTES: usize = 256 << 10;
const STEPS_IN_FLIGHT: usize = 8;
/// Stands for the name of a world under `--all`.
const EVERY_WORLD: &str = "-";
/// How long a fork waits for the archive to have what the live world had, and how often it looks.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
const CATCH_UP_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("dry_run")))]
#[command(mut_arg("world", |it| it.required(false).required_unless_present("all").default_value_if("all", "true", EVERY_WORLD)))]
#[command(after_help = "Examples:
  reprise restore --world meadow --at '15m ago' --as mended --archive backups
  reprise restore --all --archive s3://studio/reprise")]
pub(crate) struct Restore {
    /// The last moment to keep: a position, a time in UTC (2027-01-04T13:00:00Z), or an age (`15m ago`)
    #[arg(long, value_name = "POINT", value_parser = point, default_value = "latest")]
    at: Point,
    /// The new world's name, which no live world may have [default: the old one's]
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: Option<String>,
    /// Restore every world of the archive that is neither live nor deleted. Run it again to resume
    #[arg(long, conflicts_with_all = ["name", "life", "data"])]
    all: bool,
    /// Leave these worlds out, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = path_step, requires = "all")]
    except: Vec<String>,
    /// How many worlds to restore at once. Each is held in this machine's memory
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..), requires = "all")]
    jobs: u8,
    /// Restore these worlds too, under their own names, so that no message between them is lost or doubled
    #[arg(long, value_name = "WORLDS", value_delimiter = ',', value_parser = path_step, conflicts_with_all = ["name", "dry_run", "life", "all"])]
    with: Vec<String>,
    /// Load, replay and check it, but send it nowhere
    #[arg(long)]
    dry_run: bool,
    /// Let players in [default: unless the world was closed, or a closed one has the old or the new name]
    #[arg(long, conflicts_with_all = ["closed", "testers"])]
    open: bool,
    /// Keep players out, as a fork does. It is for a copy to try things on
    #[arg(long)]
    closed: bool,
    #[command(flatten)]
    testers: Testers,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Restore {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let Target { world, cluster, .. } = self.target.clone();
        if self.all {
            ensure!(
                world == EVERY_WORLD,
                "--all takes no --world, and no REPRISE_WORLD"
            );
            let mut worlds = Archive::worlds(&*self.source.bucket()?)?;
            for name in &self.except {
                ensure!(worlds.contains(name), "the archive has no world `{name}`");
            }
            worlds.retain(|it| !self.except.contains(it));
            let alone = |world: &str| self.restore_one_of_all(world);
            let together = |names: &[&str]| self.together(names, output).map(drop);
            return restore_each(&worlds, self.jobs, output, alone, together);
        }
        if !self.with.is_empty() {
            let names = BTreeSet::from_iter(self.with.iter().chain([&world]).map(String::as_str));
            return outbox::show_together(&self.together(&Vec::from_iter(names), output)?, output);
        }
        let name = self.name.clone().unwrap_or_else(|| world.clone());
        let new = (!self.dry_run).then(|| vacant(name, cluster)).transpose()?;
        let past = self.source.open(&world, Namesakes::Refuse)?;
        let new = new.map(|it| self.access(&world, &it, &past).map(|access| (it, access)));
        let new = new.transpose()?;
        let state = output.during("replaying", || state_at(&past, self.at, &self.target))?;
        let outbox = output.during("replaying", || {
            outbox::crossed_since(&past, &state, self.at)
        });
        deliver(&world, (state, outbox), new, output)
    }

    fn together(&self, names: &[&str], output: Output) -> Result<Vec<Json>> {
        ensure!(
            !matches!(self.at, Point::Position(_)),
            "a position is one world's; give --at a time"
        );
        let target = |name: &str| Target::named(name.to_owned(), self.target.cluster.clone());
        let marks = side_by_side(names, self.jobs, |name| match Attempt::of(&target(name))? {
            None => vacant((*name).to_owned(), self.target.cluster.clone()).map(|_| None),
            mark => Ok(mark),
        })?;
        // An age such as `15m ago` would mean another time by now.
        let at = marks
            .iter()
            .flatten()
            .next()
            .map_or(self.at, Attempt::point);

        let marked = Vec::from_iter(names.iter().zip(marks));
        let replayed = side_by_side(&marked, self.jobs, |(name, earlier)| {
            let (target, bucket) = (target(name), self.source.bucket()?);
            // The world that has opened may be in the same archive by now, as the latest of its name.
            let life = match earlier {
                Some(earlier) => Archive::new(bucket, name, earlier.life),
                None => lives::choose(&bucket, name, Namesakes::TakeLatest)?,
            };
            let past = self.source.open_life(life.clone())?;
            // A world may have been idle since before that time. If not, the others go back to meet it.
            let state = match guarded("--at", || past.state_at(at)) {
                Err(it) if matches!(it.downcast_ref(), Some(Unrecorded::LaterTime(_))) => {
                    past.state_at(Point::End)
                }
                state => state,
            };
            let state = state.with_context(|| format!("cannot replay `{name}`"))?;
            let successor = Successor {
                access: self.access(name, &target, &past)?,
                target,
                life: life.life(),
                earlier: *earlier,
            };
            Ok(((past, state), successor))
        })?;
        let (worlds, new): (_, Vec<_>) = replayed.into_iter().unzip();
        outbox::restore_together(worlds, &new, at, self.jobs, output)
    }

    /// A world opens only with its last step, so one that is live needs nothing more, and any other starts again.
    fn restore_one_of_all(&self, world: &str) -> Result<Outcome> {
        let new = Target::named(world.to_owned(), self.target.cluster.clone());
        if !self.dry_run && is_live(&new)? {
            return Ok(Attempt::of(&new)?.map_or(Outcome::Live, |_| Outcome::RestoredTogether));
        }
        let life = lives::choose(&self.source.bucket()?, world, Namesakes::TakeLatest)?;
        if life.is_deleted()? {
            return Ok(Outcome::Deleted);
        }
        if lives::is_unopened(&life)? {
            return Ok(Outcome::Unopened);
        }

        let past = self.source.open_life(life)?;
        let state = guarded("--at", || past.state_at(self.at))?;
        if self.dry_run {
            return Ok(Outcome::Checked);
        }
        let outside = state.world.outside();
        if outside.outbox.waiting() > 0 || outside.correspondents().next().is_some() {
            return Ok(Outcome::RestoredTogether);
        }
        let new = create(&state, &new, &self.access(world, &new, &past)?)?;
        // The bar counts worlds, so no one of them draws its own.
        fill(&state, &new, Output { json: true })?;
        Ok(Outcome::Restored)
    }

    /// A restore takes the old world's place, so it is for the players whom that one is for.
    fn access(&self, old: &str, new: &Target, past: &Past) -> Result<Access> {
        if self.open {
            return Ok(Access::Open);
        }
        if self.closed || !self.testers.is_empty() {
            return Ok(self.testers.access());
        }
        let old = Target::named(old.to_owned(), self.target.cluster.clone());
        for world in [new, &old] {
            match Access::of(world) {
                Ok(Access::Open) => {}
                // A token need not be for the old name, which may be another tenant's in this cluster.
                Err(refusal) if refusal.is_not_found() || refusal.is_forbidden() => {}
                closed => return Ok(closed?),
            }
        }
        Ok(match past.recording.is_closed()? {
            true => Access::Closed(Vec::new()),
            false => Access::Open,
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise fork --world meadow --as rehearsal --archive backups")]
pub(crate) struct Fork {
    /// The copy's name
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: String,
    /// Let in every player whose token covers it. Without this it is closed to them, since it has the live
    /// world's rows and may be given code that is not released
    #[arg(long, conflicts_with = "testers")]
    open: bool,
    #[command(flatten)]
    testers: Testers,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Fork {
    /// The live world is asked only where it stands, and its hash there. Its rows come from its recording.
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        self.target = self.target.pinned()?;
        let nonce = self.target.nonce;
        self.source.nonce = Some(nonce.context("the node does not say which world it serves")?);
        if let Some(meant) = self.source.life {
            let life = &self.target.send(Request::get("status"))?["archive"]["life"];
            ensure!(
                life.is_null() || *life == meant.to_string(),
                "a fork is of the live world, whose life is {}; use `reprise restore --life` for another",
                plain(life)
            );
        }
        let acknowledged = latest_position(&self.target)?;
        let new = vacant(self.name.clone(), self.target.cluster.clone())?;

        let give_up_at = Instant::now() + CATCH_UP_TIMEOUT;
        let mut goal = None;
        let state = loop {
            match self.attempt(acknowledged, &mut goal, output) {
                Err(error) if may_pass(&error) && Instant::now() < give_up_at => {}
                state => break state?,
            }
            thread::sleep(CATCH_UP_PAUSE);
        };
        let access = match self.open {
            true => Access::Open,
            false => self.testers.access(),
        };
        let outbox = outbox::held(&state);
        deliver(
            &self.target.world,
            (state, outbox),
            Some((new, access)),
            output,
        )
    }

    /// The `goal` is a status of the live world's. It is kept for as long as the recording may yet reach it.
    fn attempt(
        &mut self,
        acknowledged: Position,
        goal: &mut Option<(Position, Json)>,
        output: Output,
    ) -> Result<State> {
        let mut status = self.target.send(Request::get("status"))?;
        let life = plain(&status["archive"]["life"]).parse().ok();
        self.source.life = life.or(self.source.life);
        let stands_at = status["position"].as_u64().map(Position);
        let fresh = stands_at.filter(|it| *it >= acknowledged);
        let fresh = fresh.map(|it| (it, status["hash"].take()));
        let (position, hash) = goal.take().or(fresh).ok_or(NotYet::Lagging)?;

        let past = self.source.open(&self.target.world, Namesakes::Refuse)?;
        let state = output.during("replaying", || past.state_at(Point::Position(position)));
        match state.as_ref().err().and_then(|it| it.downcast_ref()) {
            Some(Unrecorded::Later(_) | Unrecorded::Unconfirmed(..)) => {
                *goal = Some((position, hash.clone()));
            }
            // A busy node may always have moved on by the time that it is read, and later will do.
            Some(&Unrecorded::Earlier(first)) if self.source.is_in_use()? => {
                return output.during("replaying", || past.state_at(Point::Position(first)));
            }
            _ => {}
        }
        let found = state.as_ref().map(|it| it.world.hashes().state.to_string());
        ensure!(
            hash.is_null() || found.map_or(true, |it| hash == it),
            NotYet::Differs(position)
        );
        state
    }
}

/// Why a fork cannot be made just now.
#[derive(Debug, thiserror::Error)]
enum NotYet {
    #[error("the node that answers has not caught up with the world")]
    Lagging,
    #[error("at position {0} the recording does not have the live world's hash")]
    Differs(Position),
}

/// A node may replace its snapshot just as it is read, and a new life's archive is filled bit by bit.
fn may_pass(error: &anyhow::Error) -> bool {
    let is_incomplete = matches!(error.downcast_ref(), Some(ArchiveError::Incomplete(_)));
    is_incomplete || error.is::<Unrecorded>() || error.is::<NotYet>()
}

/// Only saves a long replay. It is the new world itself that refuses to be overwritten.
fn vacant(world: String, cluster: Cluster) -> Result<Target> {
    let target = Target::named(world, cluster);
    let name = &target.world;
    ensure!(
        !is_live(&target)?,
        "`{name}` is live, and is never overwritten; choose a new name with --as"
    );
    Ok(target)
}

pub(super) fn is_live(world: &Target) -> Result<bool, Refusal> {
    match world.send(Request::get("schema")) {
        Err(refusal) if refusal.is_not_found() => Ok(false),
        answer => answer.map(|_| true),
    }
}

fn step_count(state: &State) -> u64 {
    state.world.tables().logical_bytes() / STEP_BYTES as u64 + 2
}

/// Makes an empty world with room for the state.
pub(super) fn create(state: &State, new: &Target, access: &Access) -> Result<Target> {
    // The name may have been taken during the replay, by a world whose access must not change.
    let new = vacant(new.world.clone(), new.cluster.clone())?;
    Ok(access.create(&new, step_count(state) * STEP_BYTES as u64, false)?)
}

/// Gives it the state, and returns the position that it opens at.
pub(super) fn fill(state: &State, new: &Target, output: Output) -> Result<Json> {
    let steps = state.world.restoration(STEP_BYTES);
    send(
        steps.context("the world had no module")?,
        step_count(state),
        new,
        output,
    )
}

fn deliver(
    old: &str,
    (mut state, outbox): (State, Json),
    new: Option<(Target, Access)>,
    output: Output,
) -> Result<()> {
    let opened = new
        .as_ref()
        .map(|(new, access)| {
            let new = create(&state, new, access)?;
            outbox::rebind(&mut [&mut state], std::slice::from_ref(&new))?;
            fill(&state, &new, output)
        })
        .transpose()?;
    let (world, tables) = (&state.world, state.world.tables());
    let ids = (0..tables.schema().tables.len() as u16).map(TableId);
    let rows: u64 = ids.map(|table| tables.len(table)).sum();
    let (position, hash) = (world.position(), world.hashes().state);

    let json = json!({
        "world": new.as_ref().map(|(it, _)| &it.world),
        "closed": new.as_ref().map(|(_, access)| *access != Access::Open),
        "opened_at": opened,
        "position": position,
        "time": world.time(),
        "hash": hash.to_string(),
        "rows": rows,
        "replayed_from": state.from,
        "borne_out_at": state.confirmed_at,
        "outbox": outbox,
    });
    output.show(&json, || {
        let (time, rows) = (show::time(world.time()), show::count(rows, "row"));
        let proof = state.confirmed_at.map_or_else(String::new, |position| {
            format!(", and matched its copies' logged hashes through {position}")
        });
        let ending = new.zip(opened).map_or_else(String::new, |((new, access), position)| {
            format!(
                "\n{} has that hash, and is open from position {position}\n\
                 it runs the module of that moment, so publish any later fix to it too\n{}",
                new.world,
                access.describe(&new.world)
            )
        });
        format!(
            "replayed {old} from position {} to {position} ({time}){proof}\n{rows}, hash {hash}{ending}{}",
            state.from,
            outbox::describe(&outbox)
        )
    })
}

/// The new world must have been created. Returns the position that it opens at.
pub(super) fn send(
    steps: impl Iterator<Item = Restoration>,
    count: u64,
    new: &Target,
    output: Output,
) -> Result<Json> {
    let bar = output.bar("restoring", count);
    let take = |step: Restoration| {
        new.send_once(Request::post("restore", wire::encode(&step)).with_time_to_compile())
    };
    let wait =
        |it: ScopedJoinHandle<'_, Result<Json, Refusal>>| it.join().expect("it does not panic");

    thread::scope(|scope| {
        let (mut in_flight, mut answer) = (VecDeque::new(), Json::Null);
        for step in steps {
            bar.inc(1);
            // Rows may overtake each other, but no other step.
            if matches!(step, Restoration::Rows { .. }) {
                let excess = in_flight.len().saturating_sub(STEPS_IN_FLIGHT - 1);
                in_flight
                    .drain(..excess)
                    .try_for_each(|it| wait(it).map(drop))?;
                in_flight.push_back(scope.spawn(move || take(step)));
            } else {
                in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
                answer = take(step)?;
            }
        }
        in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
        Ok(answer["position"].take())
    })
}
