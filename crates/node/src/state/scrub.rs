//! Reading a snapshot back now and then, so that damage is found while the state is still in memory.
//!
//! A busy world keeps replacing its snapshot, and reads each new one back. An idle world's lies
//! untouched until a restart or a peer needs it, and by then another copy's may have rotted too.

use reprise_actor::Pending;
use reprise_snapshot::{Snapshot, SnapshotError};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment};

use crate::host::context::Context;

#[derive(Default)]
pub(super) struct Scrubber {
    pass: Option<Pass>,
}

/// Goes round the parts of one snapshot, evenly spread over the scrub's interval.
struct Pass {
    snapshot: Snapshot,
    part: u32,
    due: Moment,
    reading: Option<Pending<Result<(), SnapshotError>>>,
}

impl Scrubber {
    /// Returns what is wrong with the snapshot, if it finds anything.
    pub(super) fn advance(
        &mut self,
        snapshot: Option<&Snapshot>,
        context: &mut Context<'_>,
    ) -> Option<(LogIndex, SnapshotError)> {
        // The files of one that has been replaced may be gone, so a read of those is abandoned.
        (self.pass).take_if(|pass| !snapshot.is_some_and(|it| it.is_same_as(&pass.snapshot)));
        let snapshot = snapshot.filter(|_| !planted("never-scrub-snapshots"))?;
        let rest = context.tuning().snapshot_scrub / snapshot.part_count();
        let pass = self.pass.get_or_insert_with(|| Pass {
            snapshot: snapshot.clone(),
            part: 0,
            // Worlds that were loaded together are not read together.
            due: context.now() + context.jitter(rest),
            reading: None,
        });

        if let Some(reading) = &pass.reading {
            let error = reading.take()?.err();
            (pass.reading, pass.due) = (None, context.wake_after(rest));
            pass.part = (pass.part + 1) % snapshot.part_count();
            let error = error.inspect(|_| reached("node: a scrub cannot read a snapshot"))?;
            return Some((snapshot.label().index, error));
        }
        if context.has_come(pass.due) {
            let (snapshot, part, folder) = (snapshot.clone(), pass.part, context.folder());
            let read = move || snapshot.scrub(&*folder, part);
            pass.reading = Some(context.spawn("scrub a snapshot", read));
        }
        None
    }
}
