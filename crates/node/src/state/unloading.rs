//! Letting go of a sound state, so that its copy can sleep.

use reprise_actor::Progress;
use reprise_types::LogIndex;

use super::StateManager;
use super::need::Need;
use crate::commit::delivery::Delivery;
use crate::host::context::Context;

impl StateManager {
    /// Asks for a snapshot of the present state if there is none. Returns whether the disk has one that is proven
    /// and has been read back, a log that is `trimmed` so far is short enough, and nothing else is under way.
    pub(crate) fn prepare_to_sleep(
        &mut self,
        trimmed: LogIndex,
        progress: &Progress,
        context: &mut Context<'_>,
    ) -> bool {
        if self.saver.is_busy() || self.snapshot_store.is_changing() {
            return false;
        }
        if self
            .snapshot_store
            .sound_anchor()
            .is_none_or(|it| it.position() != progress.position)
        {
            if self.saver.want_now(progress.index) {
                context.again();
            }
            return false;
        }
        trimmed >= self.dispensable_for_sleep(progress.checks.held_by_all)
            && self.retraction.is_settled()
    }

    /// The last entry that neither this copy nor another needs. The snapshot may be of a later one.
    pub(crate) fn dispensable_for_sleep(&self, held_by_all: LogIndex) -> LogIndex {
        self.snapshot_store
            .dispensable()
            .unwrap_or_default()
            .min(held_by_all)
    }

    /// Drops the state. It is loaded again once [`advance`](Self::advance) is called.
    pub(crate) fn unload(&mut self, delivery: &mut Delivery, context: &mut Context<'_>) {
        self.rebuild(Need::ANY, delivery, context);
    }

    /// The memory that it waits for, to load a snapshot.
    pub(crate) fn awaited_bytes(&self) -> Option<u64> {
        self.restore.as_ref()?.awaited_bytes()
    }

    /// Whether it has a state, or has been given the room to load one.
    pub(crate) fn takes_room(&self) -> bool {
        self.restore.as_ref().is_none_or(|it| it.is_reading())
    }

    /// The memory that it has reserved, for the state that it has or is loading.
    pub(crate) fn reserved_bytes(&self) -> u64 {
        (self.restore.as_ref()).map_or(self.reserved_bytes, |it| it.reserved_bytes)
    }

    pub(crate) fn disk_need(&self, world_bytes: u64) -> crate::host::DiskNeed {
        self.saver.disk_need(world_bytes)
    }

    pub(crate) fn is_saving(&self) -> bool {
        self.saver.is_writing()
    }

    /// Lends and scrubs the snapshot of a copy that is asleep.
    pub(crate) fn keep_snapshots(&mut self, delivery: &Delivery, context: &mut Context<'_>) {
        self.snapshot_store
            .advance(delivery.progress(), false, context);
        self.snapshot_store.scrub(context);
    }

    /// Whether a snapshot has been found damaged, and no other has been begun.
    pub(crate) fn has_damage(&self) -> bool {
        self.snapshot_store.has_damage()
    }
}
