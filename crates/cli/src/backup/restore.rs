//! `reprise restore` and `reprise fork`: a world is replayed to some point here, and then sent to the
//! cluster as the first few inputs of a new one.

use std::collections::VecDeque;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reprise_past::{Point, State, Unrecorded};
use reprise_types::input::Restoration;
use reprise_types::{Position, TableId, wire};
use serde_json::{Value as Json, json};

use crate::api::{Cluster, Refusal, Request, Target, path_step};
use crate::output::{Output, list, plain};
use crate::past::{Namesakes, Source, point, show};

/// Small enough that the worlds which share a log with the new one hardly notice each.
pub(super) const STEP_BYTES: usize = 256 << 10;
const STEPS_IN_FLIGHT: usize = 8;
/// How long a fork waits for the archive to have what the live world had, and how often it looks.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
const CATCH_UP_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("dry_run")))]
#[command(after_help = "Example:
  reprise restore --world meadow --at '15m ago' --as mended --archive backups")]
pub(crate) struct Restore {
    /// The last moment to keep: a position, a time in UTC (2027-01-04T13:00:00Z), or an age (`15m ago`)
    #[arg(long, value_name = "POINT", value_parser = point, default_value = "latest")]
    at: Point,
    /// The new world's name, which no live world may have [default: the old one's]
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: Option<String>,
    /// Load, replay and check it, but send it nowhere
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Restore {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let Target { world, cluster } = self.target;
        let name = self.name.unwrap_or_else(|| world.clone());
        let new = (!self.dry_run).then(|| vacant(name, cluster)).transpose()?;
        let past = self.source.open(&world, Namesakes::Refuse)?;
        let state = output.during("replaying", || past.state_at(self.at))?;
        deliver(&world, &state, new, output)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise fork --world meadow --as rehearsal --archive backups")]
pub(crate) struct Fork {
    /// The copy's name
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Fork {
    /// The live world is asked only where it stands. Its rows come from its recording.
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        let point = Point::Position(latest_position(&self.target)?);
        let status = self.target.send(Request::get("status"))?;
        self.source.life = plain(&status["archive"]["life"])
            .parse()
            .ok()
            .or(self.source.life);
        let Target { world, cluster } = self.target;
        let new = vacant(self.name, cluster)?;

        let give_up_at = Instant::now() + CATCH_UP_TIMEOUT;
        let state = loop {
            let past = self.source.open(&world, Namesakes::Refuse)?;
            match output.during("replaying", || past.state_at(point)) {
                Err(error) if error.is::<Unrecorded>() && Instant::now() < give_up_at => {}
                state => break state?,
            }
            thread::sleep(CATCH_UP_PAUSE);
        };
        deliver(&world, &state, Some(new), output)
    }
}

/// A position that is past every acknowledged write, which any query's is.
fn latest_position(live: &Target) -> Result<Position> {
    let schema = live.send(Request::get("schema"))?;
    let position = list(&schema["tables"]).iter().find_map(|table| {
        let sql = format!("SELECT * FROM \"{}\" LIMIT 0", plain(&table["name"]));
        live.send(Request::post("sql", sql).repeatable()).ok()?["position"].as_u64()
    });
    position
        .map(Position)
        .context("the live world answers no query")
}

/// Only saves a long replay. It is the new world itself that refuses to be overwritten.
fn vacant(world: String, cluster: Cluster) -> Result<Target> {
    let target = Target { world, cluster };
    let answer = target.send(Request::get("schema"));
    let name = &target.world;
    ensure!(
        answer.is_err(),
        "`{name}` is live, and is never overwritten; choose a new name with --as"
    );
    match answer {
        Err(refusal) if !refusal.is_not_found() => Err(refusal.into()),
        _ => Ok(target),
    }
}

fn deliver(old: &str, state: &State, new: Option<Target>, output: Output) -> Result<()> {
    let opened = new
        .as_ref()
        .map(|new| {
            let steps = state.world.restoration(STEP_BYTES);
            let count = state.world.tables().logical_bytes() / STEP_BYTES as u64 + 2;
            send(
                steps.context("the world had no module")?,
                count,
                new,
                output,
            )
        })
        .transpose()?;
    let (world, tables) = (&state.world, state.world.tables());
    let ids = (0..tables.schema().tables.len() as u16).map(TableId);
    let rows: u64 = ids.map(|table| tables.len(table)).sum();
    let (position, hash) = (world.position(), world.hashes().state);

    let json = json!({
        "world": new.as_ref().map(|it| &it.world),
        "opened_at": opened,
        "position": position,
        "time": world.time(),
        "hash": hash.to_string(),
        "rows": rows,
        "replayed_from": state.from,
        "borne_out_at": state.borne_out,
    });
    output.show(&json, || {
        let (time, rows) = (show::time(world.time()), show::count(rows, "row"));
        let proof = state.borne_out.map_or_else(String::new, |position| {
            format!(", and matched its copies' logged hashes through {position}")
        });
        let ending = new.zip(opened).map_or_else(String::new, |(new, position)| {
            format!("\n{} has that hash, and is open from position {position}", new.world)
        });
        format!(
            "replayed {old} from position {} to {position} ({time}){proof}\n{rows}, hash {hash}{ending}",
            state.from
        )
    })
}

/// Returns the position that the new world opens at.
pub(super) fn send(
    steps: impl Iterator<Item = Restoration>,
    count: u64,
    new: &Target,
    output: Output,
) -> Result<Json> {
    let bar = output.bar("restoring", count);
    let attempt: u128 = rand::random();
    let take = |number: u64, step: Restoration| {
        let request = Request::post("restore", wire::encode(&step));
        new.send(request.once_for(format!("{attempt:x}-{number}")))
    };
    let wait =
        |it: ScopedJoinHandle<'_, Result<Json, Refusal>>| it.join().expect("it does not panic");

    thread::scope(|scope| {
        let (mut in_flight, mut answer) = (VecDeque::new(), Json::Null);
        for (number, step) in (0..).zip(steps) {
            bar.inc(1);
            // Rows may overtake each other, but no other step.
            if matches!(step, Restoration::Rows { .. }) {
                let excess = in_flight.len().saturating_sub(STEPS_IN_FLIGHT - 1);
                in_flight
                    .drain(..excess)
                    .try_for_each(|it| wait(it).map(drop))?;
                in_flight.push_back(scope.spawn(move || take(number, step)));
            } else {
                in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
                answer = take(number, step)?;
            }
        }
        in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
        Ok(answer["position"].take())
    })
}
