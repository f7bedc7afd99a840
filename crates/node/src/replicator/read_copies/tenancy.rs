//! Whether a node holds its copy of a world, and the steps of giving one up.
//!
//! A copy that is no longer wanted sends its clients elsewhere at once, but follows the log until
//! the HTTP requests that it has taken must have been answered. Then it drops its state, its log
//! and, last, its snapshots. A log that is empty at a restart says that only those may be left.

use reprise_disk::RecordBody;
use reprise_disk::snapshot::{self, SnapshotError};
use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::Report;
use crate::limits::MAX_RETRY_WAIT;
use crate::pending::Pending;
use crate::replicator::turn::Turn;

pub(in crate::replicator) struct Tenancy {
    is_wanted: bool,
    is_deleted: bool,
    step: Step,
}

enum Step {
    Held,
    Leaving(Moment),
    /// Until this write has emptied the log.
    Erasing(u64),
    /// Until this moment, and until no job can be writing the world's files.
    Settling(Moment),
    Sweeping(Pending<Result<(), SnapshotError>>),
    Vacant,
}

impl Tenancy {
    /// A copy that is not held may have left files behind when the process ended.
    pub(in crate::replicator) fn new(is_held: bool, now: Moment) -> Self {
        Self {
            is_wanted: is_held,
            is_deleted: false,
            step: if is_held {
                Step::Held
            } else {
                Step::Settling(now)
            },
        }
    }

    /// Returns whether that is news.
    pub(in crate::replicator) fn want(&mut self, is_wanted: bool) -> bool {
        std::mem::replace(&mut self.is_wanted, is_wanted) != is_wanted
    }

    /// The world is no more, so there is nothing to wait for. Returns whether that is news.
    pub(in crate::replicator) fn on_deleted(&mut self) -> bool {
        self.is_wanted = false;
        !std::mem::replace(&mut self.is_deleted, true)
    }

    pub(in crate::replicator) fn is_deleted(&self) -> bool {
        self.is_deleted
    }

    /// Whether the copy has a part in its world.
    pub(in crate::replicator) fn is_following(&self) -> bool {
        matches!(self.step, Step::Held | Step::Leaving(_))
    }

    pub(in crate::replicator) fn is_vacant(&self) -> bool {
        matches!(self.step, Step::Vacant)
    }

    /// Why clients should go elsewhere, if this is the reason.
    pub(in crate::replicator) fn explain(&self) -> Option<&'static str> {
        let is_held = matches!(self.step, Step::Held);
        (!is_held).then_some("this node's copy has been removed")
    }

    /// Returns whether the copy must now drop what it has in memory.
    pub(in crate::replicator) fn advance(&mut self, turn: &mut Turn<'_>) -> bool {
        let was_following = self.is_following();
        if let Some(step) = self.next(turn) {
            self.step = step;
            turn.again();
        }
        was_following && !self.is_following()
    }

    fn next(&self, turn: &mut Turn<'_>) -> Option<Step> {
        let world = turn.world;
        match self.step {
            Step::Held if self.is_wanted => None,
            Step::Held => Some(Step::Leaving(turn.now() + turn.tuning().request_timeout)),
            Step::Leaving(_) | Step::Vacant if self.is_wanted => {
                reached("node: a read copy is wanted again");
                Some(Step::Held)
            }
            Step::Leaving(until) => (self.is_deleted || turn.has_come(until)).then(|| {
                let (index, epoch) = Default::default();
                Step::Erasing(turn.write(RecordBody::Reset { index, epoch }))
            }),
            Step::Erasing(write) => turn.is_flushed(write).then(|| Step::Settling(turn.now())),
            Step::Settling(until) if !turn.has_come(until) || turn.has_jobs() => None,
            Step::Settling(_) => {
                let folder = turn.folder();
                let sweep = move || snapshot::remove_unused(&*folder, world, &[]);
                Some(Step::Sweeping(turn.spawn("remove a copy's files", sweep)))
            }
            Step::Sweeping(ref swept) => Some(match swept.take()? {
                Ok(()) => {
                    reached("node: a read copy is dropped");
                    turn.report(Report::Dropped { world });
                    Step::Vacant
                }
                Err(error) => {
                    let problem = error.to_string();
                    turn.report(Report::SnapshotFailed { world, problem });
                    Step::Settling(turn.now() + MAX_RETRY_WAIT)
                }
            }),
            Step::Vacant => None,
        }
    }
}
