//! How large a world may grow, so that it cannot take its neighbours' memory.
//!
//! Rows and the entries of indexes are counted by their sizes, and not by the nodes that hold them, so
//! every copy gives the same verdict. A transaction is judged as a whole: one that frees as much as it takes passes any quota.
//! A timer's has freed the row that it consumed.

use reprise_sandbox::Finished;
use reprise_store::Migration;
use reprise_types::probe::{planted, reached};
use reprise_types::{
    Answer, Bytes, Failure, FailureKind, Features, Outcome, ReducerId, Revision, Trigger,
};

use super::Game;
use crate::clock::Clock;
use crate::limits::{
    FREE_INDEX_BYTES, FREE_OUTSIDE_BYTES, MAX_OUTBOX_BYTES, NO_ROOM, QUOTA_LEEWAY_DIVISOR,
    QUOTA_PER_OLD_DELIVERY_BYTE, QUOTA_PER_OUTBOX_BYTE,
};

/// A copy of a primary index may have each key twice.
const COPY_BYTES_PER_RULED_INDEX_BYTE: i64 = 2;

/// How much of its quota a world has used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuotaUsage {
    /// The size of all its rows, packed, of its outbox and inboxes, and from revision 5 of its indexes.
    pub used_bytes: u64,
    /// It has none until it has been given a default.
    pub quota_bytes: Option<u64>,
    /// Whether only an import or a publish can change its rows.
    pub is_paused: bool,
}

impl Game {
    pub(crate) fn room(&self, revision: Revision) -> QuotaUsage {
        QuotaUsage {
            used_bytes: self.used_bytes(revision),
            quota_bytes: self.limits.quota_bytes(),
            is_paused: self.is_paused(),
        }
    }

    fn used_bytes(&self, revision: Revision) -> u64 {
        self.tables().logical_bytes()
            + counted(self.tables().index_bytes(), revision)
            + self.outside_bytes()
    }

    fn outside_bytes(&self) -> u64 {
        self.outside.bytes().saturating_sub(FREE_OUTSIDE_BYTES)
    }

    /// The lesser of the quota and the cap.
    pub(super) fn limit_bytes(&self) -> u64 {
        let limits = self
            .limits
            .quota_bytes()
            .into_iter()
            .chain(self.limits.cap_bytes);
        limits.min().unwrap_or(u64::MAX)
    }

    /// What the outbox may weigh. It gets only a part of the quota, so that stalled receivers do not stop the game.
    pub(super) fn outbox_capacity(&self, revision: Revision) -> u64 {
        let limit = self.limit_bytes();
        let unused = limit
            .saturating_add(self.outside.outbox.bytes())
            .saturating_sub(self.used_bytes(revision));
        unused
            .min(limit / QUOTA_PER_OUTBOX_BYTE)
            .clamp(FREE_OUTSIDE_BYTES, MAX_OUTBOX_BYTES)
    }

    /// Whether the world may remember more senders and webhooks. Those may free rows, so they have a timer's leeway.
    pub(super) fn may_remember_more(&self, revision: Revision) -> bool {
        let limit = self.limit_bytes();
        self.outside_bytes() == 0
            || self.used_bytes(revision).saturating_sub(limit) <= limit / QUOTA_LEEWAY_DIVISOR
    }

    /// Whether revision 7 keeps webhooks' ids past their time: they cost nothing, or little of a quota that is far from full.
    pub(super) fn has_room_for_old_webhooks(&self, revision: Revision) -> bool {
        let limit = self.limit_bytes();
        self.outside_bytes() == 0
            || self.outside.deliveries.bytes() <= limit / QUOTA_PER_OLD_DELIVERY_BYTE
                && self.used_bytes(revision) <= limit - limit / QUOTA_LEEWAY_DIVISOR
    }

    /// No one chooses when the revision rises. So it must not take a world past its quota, where timers
    /// and disconnects would fail and what they hold be lost.
    pub(crate) fn allow_for_indexes(&mut self, before: Revision, after: Revision) {
        self.limits.allowance_bytes += self.used_bytes(after) - self.used_bytes(before);
    }

    pub(crate) fn set_quota(&mut self, bytes: Option<u64>, clock: &Clock) -> Answer {
        (self.limits.own_quota_bytes, self.limits.allowance_bytes) = (bytes, 0);
        let (position, result) = (clock.position, Ok(Bytes::new()));
        Answer::Ran(Outcome { position, result })
    }

    /// Turns a call's success into a failure, if the world has no room for what it did.
    #[inline]
    pub(super) fn within_quota(
        &mut self,
        reducer: ReducerId,
        mut finished: Finished,
        revision: Revision,
    ) -> Finished {
        if let Ok(value) = &finished.result
            && let Err(failure) =
                (self.check_quota(Some(reducer), revision)).and_then(|()| self.check_result(value))
        {
            self.emitted.events.clear();
            finished.result = Err(failure);
        }
        finished
    }

    #[inline]
    fn check_result(&mut self, value: &[u8]) -> Result<(), Failure> {
        match self.result_room.take_if(|room| value.len() > *room) {
            None => Ok(()),
            Some(_) => Err(Failure {
                kind: FailureKind::Error,
                message: "there was no room for a receipt of its result".to_owned(),
            }),
        }
    }

    /// How much more of the quota is used than before the open transaction.
    #[inline]
    pub(super) fn growth(&self, revision: Revision) -> i64 {
        let size = |row: Option<&[u8]>| row.map_or(0, |row| row.len() as i64);
        let changes = self.store.pending().iter();
        let rows = changes.map(|it| size(it.after.as_deref()) - size(it.before.as_deref()));
        let indexes = match self.store.index_growth() {
            0 => 0,
            growth => {
                let after = self.tables().index_bytes();
                let before = after.wrapping_add_signed(-growth);
                counted(after, revision) as i64 - counted(before, revision) as i64
            }
        };
        rows.sum::<i64>() + indexes
    }

    /// Fails if the open transaction has made the world larger, and larger than its quota.
    #[inline]
    pub(super) fn check_quota(
        &self,
        reducer: Option<ReducerId>,
        revision: Revision,
    ) -> Result<(), Failure> {
        let freed = self.firing.as_ref().map_or(0, |it| it.freed_bytes);
        if let Some(cap) = self.limits.cap_bytes {
            self.check_room_for_copies(cap, freed, reducer, revision)?;
        }
        if self.growth(revision) <= freed && !planted("refuse-deletes-over-quota") {
            return Ok(());
        }
        let quotas = self.limits.quota_bytes().into_iter();
        let cap = self
            .limits
            .cap_bytes
            .filter(|_| !planted("grow-past-a-cap"));
        let Some(quota) = quotas.chain(cap).min() else {
            return Ok(());
        };
        let used = self.used_bytes(revision);
        match used <= quota || used - quota <= self.leeway(reducer, quota, revision) {
            true => Ok(()),
            false if self.limits.quota_bytes() != Some(quota) => Err(no_room()),
            false => Err(over(quota)),
        }
    }

    /// The indexes of a table with a rule may have copies, for its visible rows, which no quota counts. Which ones do is
    /// the planner's choice, and that may decide no outcome. So a trade of other bytes for any such entries must pay for theirs.
    fn check_room_for_copies(
        &self,
        cap: u64,
        freed: i64,
        reducer: Option<ReducerId>,
        revision: Revision,
    ) -> Result<(), Failure> {
        let copies = self.store.ruled_index_growth() * COPY_BYTES_PER_RULED_INDEX_BYTE;
        let is_unpaid = copies > 0
            && Features::at(revision).caps_count_ruled_indexes
            && self.tables().index_bytes() > FREE_INDEX_BYTES
            && (0..copies).contains(&(freed - self.growth(revision)));
        let limit = cap.saturating_add(self.leeway(reducer, cap, revision));
        match is_unpaid && self.used_bytes(revision) + copies as u64 > limit {
            true => Err(no_room()),
            false => Ok(()),
        }
    }

    fn converted_bytes(&self, migration: &Migration, revision: Revision) -> u64 {
        let indexes = counted(migration.index_bytes(self.tables()), revision);
        migration.logical_bytes(self.tables()) + indexes + self.outside_bytes()
    }

    /// Fails if an upgrade's tables are already larger than the world, and than its quota.
    pub(super) fn check_quota_for(
        &self,
        migration: &Migration,
        revision: Revision,
    ) -> Result<(), String> {
        let converted_bytes = self.converted_bytes(migration, revision);
        let is_passed = |quota: &u64| converted_bytes > self.used_bytes(revision).max(*quota);
        let passed = self.limits.quota_bytes().filter(is_passed);
        passed.map_or(Ok(()), |quota| Err(over(quota).message))
    }

    /// The same for its cap. It also fails if they take more than the room that its nodes have for it, either
    /// now or after the switch.
    pub(super) fn check_memory_for(
        &self,
        migration: &Migration,
        room_bytes: Option<u64>,
        revision: Revision,
    ) -> Result<(), String> {
        let converted_bytes = self.converted_bytes(migration, revision);
        // An index that is like an old one needs no draft, but takes its own memory once it is written.
        let growth = converted_bytes.saturating_sub(self.used_bytes(revision));
        match self.limits.cap_bytes {
            Some(cap) if growth > 0 && converted_bytes > cap => Err(no_room().message),
            // Its indexes of visible rows have taken it all, so it is short even if it has no drafts.
            _ if room_bytes == Some(0) => Migration::check_drafts(1, room_bytes),
            _ => Migration::check_drafts(migration.draft_bytes().max(growth), room_bytes),
        }
    }

    /// No one can try a timer or a disconnect again, and it may be putting back what a player left
    /// with it. So these go on for a while after calls have been stopped. Players must be able to return to a
    /// full world, to read it and to hear of their calls, so `connect` may use the first half of that leeway.
    fn leeway(&self, reducer: Option<ReducerId>, quota: u64, revision: Revision) -> u64 {
        match reducer.map(|it| self.tables().schema().reducer(it).trigger) {
            Some(Trigger::Timer | Trigger::Background | Trigger::Disconnect | Trigger::Outcome) => {
                quota / QUOTA_LEEWAY_DIVISOR
            }
            Some(Trigger::Connect) if Features::at(revision).connects_to_a_full_world => {
                quota / QUOTA_LEEWAY_DIVISOR / 2
            }
            _ => 0,
        }
    }
}

/// How much of the quota indexes of this size use.
fn counted(index_bytes: u64, revision: Revision) -> u64 {
    match Features::at(revision).quota_counts_indexes && !planted("indexes-are-free") {
        true => index_bytes.saturating_sub(FREE_INDEX_BYTES),
        false => 0,
    }
}

#[cold]
fn over(quota_bytes: u64) -> Failure {
    reached("world: a transaction would pass the quota");
    Failure {
        kind: FailureKind::OutOfMemory,
        message: format!(
            "the world's rows would pass its quota of {quota_bytes} bytes; delete some, or raise \
             it with `reprise quota`"
        ),
    }
}

#[cold]
fn no_room() -> Failure {
    Failure {
        kind: FailureKind::OutOfMemory,
        message: NO_ROOM.to_owned(),
    }
}
