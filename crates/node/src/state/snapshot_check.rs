//! Showing that a copy which started asleep could load its state, without loading it.
//!
//! A node is not ready until each copy has shown that. Waking does, but it builds the rows and the module's instance,
//! and its comparison of hashes wakes the other copies. Reading the snapshot against its checksums costs far less.

use reprise_actor::Pending;
use reprise_snapshot::{self as snapshot, Proof, Snapshot};
use reprise_types::probe::reached;
use reprise_types::{Moment, WorldId};
use reprise_wal::Folder;

use super::Sources;
use super::need::Need;
use crate::host::context::Context;
use crate::limits::SNAPSHOT_CHECK_PARTS;

/// A snapshot, and how many of its parts have been read.
type Read = (Snapshot, u32);

#[derive(Default)]
pub(crate) enum SnapshotCheck {
    #[default]
    NotBegun,
    /// It has booked this turn to read on.
    Waiting(Moment, Option<Read>),
    Reading(Pending<Option<Read>>),
    Passed,
    /// The copy's next waking finds out why, reports it and mends it.
    Failed,
}

impl SnapshotCheck {
    /// Returns whether it has passed.
    pub(crate) fn advance(&mut self, sources: Sources<'_>, context: &mut Context<'_>) -> bool {
        *self = match std::mem::take(self) {
            Self::NotBegun => Self::wait(None, context),
            Self::Waiting(turn, read) if context.has_come(turn) => Self::read_on(read, context),
            Self::Reading(job) => match job.take() {
                None => Self::Reading(job),
                Some(Some(read)) if read.1 < read.0.part_count() => Self::wait(Some(read), context),
                Some(Some((snapshot, _))) if would_load(&snapshot, sources, context) => {
                    Self::Passed
                }
                Some(_) => {
                    reached("node: a sleeping copy's snapshot fails its check");
                    Self::Failed
                }
            },
            unchanged => unchanged,
        };
        matches!(self, Self::Passed)
    }

    fn wait(read: Option<Read>, context: &mut Context<'_>) -> Self {
        let now = context.now();
        let turn = context.shard.common().check_turns.book(now);
        if context.has_come(turn) {
            context.again();
        }
        Self::Waiting(turn, read)
    }

    fn read_on(read: Option<Read>, context: &mut Context<'_>) -> Self {
        let Some(counted) = context.shard.common().check_turns.begin_job() else {
            return Self::wait(read, context);
        };
        let (folder, world) = (context.folder(), context.world);
        Self::Reading(context.spawn("check a snapshot", move || {
            let _counted = counted;
            read_parts(&*folder, world, read)
        }))
    }
}

fn read_parts(folder: &dyn Folder, world: WorldId, read: Option<Read>) -> Option<Read> {
    let newest = || {
        let index = snapshot::list_of(folder, world).ok()?.pop()?;
        Some((Snapshot::open(folder, world, index).ok()?, 0))
    };
    let (snapshot, first) = read.or_else(newest)?;
    let end = snapshot.part_count().min(first + SNAPSHOT_CHECK_PARTS);
    let is_sound = (first..end).all(|part| snapshot.scrub(folder, part).is_ok());
    is_sound.then_some((snapshot, end))
}

fn would_load(snapshot: &Snapshot, sources: Sources<'_>, context: &Context<'_>) -> bool {
    snapshot.proof() == Proof::Proven
        && Need::ANY.is_met_by(snapshot, sources.log)
        && sources.admits(snapshot.label())
        && context.config().can_run(snapshot.revision())
}
