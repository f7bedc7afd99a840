//! Time travel: running a world's recorded inputs again, far from the living world.
//!
//! The log holds no changes and no outcomes. They are worked out afresh, by the code that a node
//! runs, and checked against the hashes that the copies logged at the time. That is also why the same
//! inputs can be given to another module. `docs/guide/time-travel.md` is the user's side of this.

mod abridging;
mod bisect;
mod crossings;
mod failure;
mod feed;
mod given_up;
mod history;
mod history_event;
mod lag;
mod limits;
mod moment;
mod poison;
mod profile;
mod reach;
mod recording;
mod rehearsal;
mod replay_cursor;
pub mod restore;
mod rewind;
mod witness;

use std::sync::Arc;

use anyhow::{Result, ensure};
use reprise_sandbox::Runtime;
use reprise_snapshot::{Load, ShardJob, ShardRead, SnapshotError};
use reprise_types::{Position, Schema, Timestamp};
use reprise_world::World;

pub use self::bisect::{Bisection, Condition, Finding};
pub use self::failure::{cause_of, is_poison, may_pass};
pub use self::feed::{Commit, Feed, ForeignPosition, MissingTable};
pub use self::history::{Filter, Page, RowPattern};
pub use self::history_event::HistoryEvent;
pub use self::moment::{State, Unrecorded};
pub use self::poison::guarded;
pub use self::reach::{Reach, last_time, may_be_unopened};
pub use self::recording::{KeptLog, Origin, Recording};
pub use self::rehearsal::{Difference, ReducerReport, Rehearsal, TableReport, Verdict, Work};
use self::replay_cursor::ReplayCursor;
pub use self::rewind::{Rewind, Word};
pub use self::witness::Refuted;

/// A world that takes another's place opens beyond this, at the position that is the time in microseconds.
pub const LEAST_SUCCESSOR_POSITION: Position = Position(1 << 40);

/// One world's past.
pub struct Past {
    /// Where it is read from.
    pub recording: Box<dyn Recording>,
    /// Compiles its modules.
    pub runtime: Arc<Runtime>,
    /// How many threads load a snapshot.
    pub threads: usize,
    /// Whether a replay goes past its end to the next comparison of hashes. An input there may abort this program.
    pub may_run_on: bool,
}

/// A moment in a world's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Point {
    /// Just after this transaction.
    Position(Position),
    /// After every transaction up to this time.
    Time(Timestamp),
    /// The same for a time that was counted back from `now` on the reader's clock, which the world's may be ahead of.
    #[allow(missing_docs)]
    Ago { time: Timestamp, now: Timestamp },
    /// The same for a time that the reader's clock has yet to reach. It is refused unless the world's has.
    Ahead(Timestamp),
    /// After the last that was recorded.
    End,
}

/// The part of the past to look at.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    /// Where it begins, if not as early as the recording does.
    pub from: Option<Point>,
    /// Where it ends.
    pub to: Point,
}

impl Past {
    fn origin_before(&self, point: Point) -> Result<Origin> {
        let mut origins = self.origins(Span::until(point))?;
        Ok(origins.pop().expect("there is at least one"))
    }

    /// The origin that a span begins from, and then all that are within it.
    fn origins(&self, span: Span) -> Result<Vec<Origin>> {
        let mut origins = self.recording.origins()?;
        let earliest = *origins.first().ok_or(Unrecorded::Later(Position(0)))?;
        let is_before = |origin: &Origin, point: Point| point.admits(origin.position, origin.time);
        for point in span.from.into_iter().chain([span.to]) {
            if let Point::Ago { time, now } = point {
                let lead = self.recording.lead(time, now)?;
                ensure!(
                    lead <= limits::MAX_CLOCK_LEAD,
                    Unrecorded::Ahead(lead.as_secs())
                );
                let lag = self.recording.lag(time)?;
                ensure!(lag.is_zero(), Unrecorded::Behind(lag.as_secs()));
            }
            ensure!(
                is_before(&earliest, point),
                Unrecorded::Earlier(earliest.position)
            );
        }
        span.from.map_or(Ok(()), |it| self.check_has_come(it))?;
        let is_backwards = match (span.from, span.to) {
            (Some(Point::Position(from)), Point::Position(to)) => from > to,
            (from, to) => to.time().is_some() && from.and_then(Point::time) > to.time(),
        };
        ensure!(!is_backwards, "--from is after --to");
        origins.retain(|origin| is_before(origin, span.to));
        let first = span
            .from
            .and_then(|from| origins.iter().rposition(|it| is_before(it, from)));
        Ok(origins.split_off(first.unwrap_or(0)))
    }

    fn play(&self, origin: &Origin, to: Point) -> Result<ReplayCursor<'_>> {
        let mut world = self.load(origin)?;
        if let Point::Position(position) = to {
            world.halt_at(position);
        }
        let stretches = self.recording.stretches(origin.index)?;
        Ok(ReplayCursor::new(world, origin.index, stretches))
    }

    /// A replay that stands where a span begins. An input cannot be taken up half way, so if the span begins within
    /// one, it stands before that.
    fn play_span(&self, origin: &Origin, span: Span) -> Result<ReplayCursor<'_>> {
        let mut cursor = self.play(origin, span.to)?;
        span.from.map_or(Ok(()), |from| cursor.skip(from))?;
        if matches!(span.from, Some(Point::Position(from)) if cursor.world.position() > from) {
            let start = Point::Position(cursor.input_start());
            drop(cursor);
            cursor = self.play(origin, span.to)?;
            cursor.skip(start)?;
        }
        Ok(cursor)
    }

    /// The world at an origin, with nothing replayed.
    pub fn load(&self, origin: &Origin) -> Result<World> {
        let Some((folder, snapshot)) = self.recording.open(origin)? else {
            return Ok(match self.recording.is_directory() {
                true => World::directory(self.runtime.clone()),
                false => World::new(self.runtime.clone()),
            });
        };
        let (load, jobs) = Load::new(folder, snapshot);
        let (frozen, _) = load.finish(run_all(jobs, self.threads)?)?;
        Ok(World::restore(self.runtime.clone(), frozen)?)
    }
}

/// The jobs are taken in order, since neighbouring shards share files.
fn run_all(jobs: Vec<ShardJob>, threads: usize) -> Result<Vec<ShardRead>, SnapshotError> {
    let queue = std::sync::Mutex::new(jobs.into_iter());
    let take = || queue.lock().expect("taking a job does not panic").next();
    let work = || Vec::from_iter(std::iter::from_fn(take).map(ShardJob::run));
    std::thread::scope(|scope| {
        let helpers: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
        let own = work();
        let theirs = (helpers.into_iter()).flat_map(|it| it.join().expect("a load does not panic"));
        own.into_iter().chain(theirs).collect()
    })
}

impl Point {
    /// A time that is given when the reader's clock says `now`.
    pub fn at(time: Timestamp, now: Timestamp) -> Self {
        match time.since(now) > limits::MAX_CLOCK_LEAD {
            true => Self::Ahead(time),
            false => Self::Time(time),
        }
    }

    /// The time that it is, if it is given as one.
    pub fn time(self) -> Option<Timestamp> {
        match self {
            Self::Time(time) | Self::Ago { time, .. } | Self::Ahead(time) => Some(time),
            Self::Position(_) | Self::End => None,
        }
    }

    /// Whether something at this position and time is no later than the point.
    fn admits(self, position: Position, time: Timestamp) -> bool {
        match self {
            Self::Position(last) => position <= last,
            Self::Time(last) | Self::Ago { time: last, .. } | Self::Ahead(last) => time <= last,
            Self::End => true,
        }
    }

    /// The latest point that is before this one.
    fn just_before(self) -> Self {
        match self {
            Self::Position(position) => Self::Position(Position(position.0.saturating_sub(1))),
            Self::Time(time) | Self::Ago { time, .. } => {
                Self::Time(Timestamp(time.0.saturating_sub(1)))
            }
            Self::Ahead(time) => Self::Ahead(Timestamp(time.0.saturating_sub(1))),
            Self::End => Self::End,
        }
    }
}

/// Whether a schema has a table or a column that another lacks. If not, what only the other has is no more than
/// missing from it, and cannot be there under another name.
fn has_other_names(schema: &Schema, other: &Schema) -> bool {
    schema.tables.iter().any(|table| {
        let twin = other.table_id(&table.name).map(|id| other.table(id));
        twin.is_none_or(|twin| {
            (table.columns.iter()).any(|it| twin.column_place(&it.name).is_none())
        })
    })
}

impl Span {
    fn until(to: Point) -> Self {
        Self { from: None, to }
    }
}
