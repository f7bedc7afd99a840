//! What comes out of a world.

use std::any::Any;
use std::iter::once_with;
use std::sync::Arc;
use std::time::Duration;

use reprise_sandbox::{Event, Finished};
use reprise_store::free_unusual_room;
use reprise_store::{Change, Row, USUAL_CHANGES, prefetch_room};
use reprise_types::input::Origin;
use reprise_types::upgrade::Plan;
use reprise_types::{
    Answer, Bytes, Error, Failure, FailureKind, Identity, LogLine, Position, ReducerId, Schema,
    Sequence, SessionId, TableId, Timestamp, Type,
};

use crate::limits::MAX_PART_BYTES;

/// What some batches did, in order. [`World::apply`](crate::World::apply) appends to it.
#[derive(Debug, Default)]
pub struct Output {
    /// The rows that changed.
    pub changes: Vec<Change>,
    /// A trace of each write that a reducer made.
    pub footprints: Vec<Footprint>,
    /// The events of the transactions that committed.
    pub events: Vec<Event>,
    /// Lines logged by reducers or about them, whether or not they committed.
    pub logs: Vec<LogLine>,
    /// What to tell whom.
    pub notices: Vec<Notice>,
    /// Every transaction, for those who keep count.
    pub runs: Vec<Run>,
    /// The transactions that were costly.
    pub costs: Vec<Cost>,
    /// The calls that were throttled.
    pub refusals: Vec<Refusal>,
    /// The reducers whose timers have been paused.
    pub pauses: Vec<Pause>,
    /// The reducer of each timer that failed and has been kept.
    pub failed_timers: Vec<ReducerId>,
    /// Each run of a timer that repeats.
    pub repeats: Vec<Repeat>,
    /// How many timers fired.
    pub timers_fired: u32,
    /// The bytes of the rows, events, results and log lines of the latest
    /// [part of a batch](crate::World::apply_part), with a little for each. Every copy counts the same.
    pub part_bytes: usize,
    /// Whether a module became live. The changes, events, costs and refusals from before that were
    /// dropped, since their ids belonged to the old schema.
    pub published: bool,
    /// Whether the position leapt into a new history, in which no view of the old one may be resumed.
    pub has_leapt: bool,
    /// How the old tables became the new ones, if that was an upgrade.
    pub plan: Option<Arc<Plan>>,
    /// What the world has done with, and might take long to free.
    pub spent: Vec<Box<dyn Any + Send>>,
    /// If this is there to begin with, each run of a reducer is added to it, and takes its changes,
    /// events and log lines along. Only those who replay the past ask for it.
    pub transcript: Option<Vec<Transaction>>,
}

/// All that there is to know of one run of a reducer.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// Where it ran.
    pub position: Position,
    /// What gives the ids here their meaning.
    pub schema: Arc<Schema>,
    /// What ran.
    pub reducer: ReducerId,
    /// For whom.
    pub caller: Identity,
    /// Packed.
    pub arguments: Bytes,
    /// What came of it, and what it cost.
    pub finished: Finished,
    /// Its writes in order, beginning with its timer's if it had one.
    pub changes: Vec<Change>,
    /// What it sent.
    pub events: Vec<Event>,
    /// Its messages and HTTP calls, by destination and then in order.
    pub requests: Vec<Arc<reprise_types::outside::Request>>,
    /// What it logged.
    pub logs: Vec<LogLine>,
}

impl Transaction {
    /// Makes it one that failed for this reason, and so did nothing.
    pub(crate) fn undo(&mut self, reason: &str) {
        self.finished.result = Err(Failure {
            kind: FailureKind::Error,
            message: reason.to_owned(),
        });
        (self.changes, self.events, self.requests) = Default::default();
    }
}

/// News for a connection or a request. Every copy makes it, and the one at its origin delivers it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// Who awaits it.
    pub to: Origin,
    /// What it says.
    pub body: NoticeBody,
}

/// What a [`Notice`] can say. An input that is logged twice may be answered twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoticeBody {
    /// Answers a session's call.
    Reply {
        /// Which call.
        sequence: Sequence,
        /// What came of it.
        answer: Answer,
    },
    /// Answers a keyed request.
    Answered(Answer),
    /// Answers a retry of a request in JSON, whose result has this type whatever module is live now.
    /// The type is `None` if the world no longer knows it, so that the value cannot be shown.
    Recalled(Answer, Option<Box<Type>>),
    /// Answers a retry of a publish, once a later upgrade has begun.
    Concluded {
        /// Where the world took it.
        began: Position,
        /// What came of it.
        end: Answer,
    },
    /// The connection has the session. If the connection is gone, its node must log a `Detach`.
    Attached {
        /// Which session.
        session: SessionId,
        /// Which of the client's attempts it was.
        attachment: u64,
        /// Where the world stood afterwards.
        position: Position,
    },
    /// The connection did not get the session that it claimed.
    Rejected(Error),
    /// The connection no longer has its session. Every attachment ends with exactly one of these.
    Detached(Error),
}

/// How a transaction left a table. Where two copies' footprints first differ, they first split.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footprint {
    /// Which transaction.
    pub position: Position,
    /// Which table.
    pub table: TableId,
    /// A few bits of the hash of its rows.
    pub hash: u32,
}

/// One run of a reducer, in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// Which.
    pub reducer: ReducerId,
    /// Whether it was rolled back.
    pub has_failed: bool,
    /// In nominal microseconds.
    pub work_us: u32,
    /// Those that it found, by key or by scanning.
    pub rows_read: u32,
    /// Its writes and its events, if it committed.
    pub rows_written: u32,
}

/// One run of a timer that repeats.
#[derive(Clone, Debug)]
pub struct Repeat {
    /// Its table.
    pub table: TableId,
    /// What ran.
    pub reducer: ReducerId,
    /// Its row, as the reducer was given it.
    pub row: Row,
    /// How long after it was due it was given its time.
    pub lateness: Duration,
    /// Why it was rolled back, if it was.
    pub failure: Option<Box<Failure>>,
}

/// A transaction that did enough work to be worth reporting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// What ran.
    pub reducer: ReducerId,
    /// For whom.
    pub caller: Identity,
    /// In nominal microseconds.
    pub work_us: u32,
    /// Whether it used its whole budget.
    pub exhausted: bool,
}

/// A call that the scheduler turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// What it would have run.
    pub reducer: ReducerId,
    /// For whom.
    pub caller: Identity,
}

/// News that a reducer's timers will wait, because one of them looped or bred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pause {
    /// Where that timer ran.
    pub position: Position,
    /// Which reducer.
    pub reducer: ReducerId,
    /// In the world's time.
    pub until: Timestamp,
}

impl Output {
    /// Empties this, keeping its memory for the next batches.
    pub fn clear(&mut self) {
        self.forget_schema();
        self.footprints.clear();
        self.logs.clear();
        self.notices.clear();
        self.timers_fired = 0;
        self.published = false;
        self.has_leapt = false;
        self.plan = None;
        self.spent.clear();
    }

    /// Starts to fetch the places where the next call's output will go.
    #[inline]
    pub(crate) fn warm(&self) {
        prefetch_room(&self.changes, USUAL_CHANGES);
        prefetch_room(&self.footprints, USUAL_CHANGES);
        prefetch_room(&self.notices, 1);
        prefetch_room(&self.runs, 1);
    }

    /// Whether the present part of a batch must end.
    #[inline]
    pub(crate) fn is_full(&self) -> bool {
        self.part_bytes > MAX_PART_BYTES
    }

    /// Counts an item of so many bytes.
    #[inline]
    pub(crate) fn weigh(&mut self, bytes: usize) {
        const ITEM_BYTES: usize = 64;
        self.part_bytes += ITEM_BYTES + bytes;
    }

    /// Goes on from what the first transaction of a new module did.
    pub(crate) fn begin_schema(&mut self, first: Self) {
        self.forget_schema();
        self.changes.extend(first.changes);
        self.footprints.extend(first.footprints);
        self.events.extend(first.events);
        self.runs.extend(first.runs);
        self.costs.extend(first.costs);
        self.published = true;
    }

    /// Drops everything that names a table or a reducer by its id.
    fn forget_schema(&mut self) {
        self.changes.clear();
        free_unusual_room(&mut self.changes);
        self.events.clear();
        self.runs.clear();
        self.costs.clear();
        self.refusals.clear();
        self.pauses.clear();
        self.failed_timers.clear();
        self.repeats.clear();
        free_unusual_room(&mut self.repeats);
    }

    pub(crate) fn note_repeat(
        &mut self,
        (table, reducer): (TableId, ReducerId),
        row: Row,
        lateness: Duration,
        finished: &Finished,
    ) {
        let failure = finished.result.as_ref().err().cloned().map(Box::new);
        self.repeats.push(Repeat {
            table,
            reducer,
            row,
            lateness,
            failure,
        });
    }

    #[inline(always)]
    pub(crate) fn tell(&mut self, to: Origin, body: NoticeBody) {
        // Unlike `push`, this makes room first, and so can build the notice where it will stay.
        self.notices.extend(once_with(|| Notice { to, body }));
    }
}
