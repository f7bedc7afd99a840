//! How lately this node's copy of the directory is known to have been current.
//!
//! A copy that lacks a world may only be behind, however long it has lacked it. A [read](crate::commit::reads) by way
//! of the directory's primary proves otherwise, and one such read serves all of the node's worlds.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_actor::DirectorySnapshot;
use reprise_types::{Moment, Position, WorldId};

use super::context::Context;
use super::requests::HostRequest;
use crate::limits::STUCK_DIRECTORY_TIMEOUT;

#[derive(Default)]
pub(crate) struct DirectoryReads {
    /// Whether some world is waiting for a read that may not have begun.
    pub is_wanted: bool,
    /// When the directory's executor was given the oldest work that it has not done, unless most voters' are behind too.
    pub(super) stuck_since: Option<Moment>,
    /// When the last read began, and the era and position that it led to, until a majority's hashes have borne that out.
    unconfirmed: Option<(Moment, (u64, Position))>,
    /// The agreed directory has all that was committed before this.
    current_at: Option<Moment>,
    /// The last read, until the node's directory snapshot has come as far.
    unseen: Option<(Moment, (u64, Position))>,
    /// The last for which it has.
    seen: Option<(Moment, (u64, Position))>,
    /// The worlds that get a turn at the next.
    waiting: BTreeSet<WorldId>,
}

impl DirectoryReads {
    pub(super) fn want(&mut self, world: WorldId) {
        self.is_wanted = true;
        self.waiting.insert(world);
    }

    pub(super) fn confirm_since(&mut self, moment: Moment, agreed: &DirectorySnapshot) {
        if let Some((began, _)) = self.unconfirmed.take_if(|it| it.1 <= agreed.stamp()) {
            self.current_at = Some(began);
        }
        self.is_wanted |= self.current_at < Some(moment) && self.unconfirmed.is_none();
    }

    pub(super) fn on_read(&mut self, began: Moment, stamp: (u64, Position)) {
        // If each read replaced the last, frequent ones might never be confirmed.
        self.unconfirmed.get_or_insert((began, stamp));
        self.unseen = Some((began, stamp));
    }

    /// The worlds whose wait is over, now that the directory snapshot has this stamp.
    pub(crate) fn take_answered(
        &mut self,
        stamp: impl Fn() -> (u64, Position),
    ) -> BTreeSet<WorldId> {
        let Some(read) = self.unseen.take_if(|it| it.1 <= stamp()) else {
            return BTreeSet::new();
        };
        self.seen = Some(read);
        std::mem::take(&mut self.waiting)
    }
}

impl Context<'_> {
    /// Asks for a read, and for a turn when one ends. That may be one that has already begun.
    pub(crate) fn read_directory(&mut self) {
        self.request(HostRequest::ReadDirectory);
    }

    pub(crate) fn awaits_directory_read(&self) -> bool {
        self.host.directory_reads.waiting.contains(&self.world)
    }

    /// The directory snapshot, which need not be agreed, has all that was committed before this.
    pub(crate) fn directory_read_at(&self) -> Option<Moment> {
        let (began, stamp) = self.host.directory_reads.seen?;
        (stamp <= self.host.directory.stamp()).then_some(began)
    }

    pub(crate) fn has_read_directory_within(&self, time: Duration) -> bool {
        (self.directory_read_at()).is_some_and(|began| self.now() < began + time)
    }

    pub(crate) fn directory_stuck_since(&self) -> Option<Moment> {
        self.host.directory_reads.stuck_since
    }

    /// Whether this node's directory has long stood still, while the others' go on.
    pub(crate) fn is_directory_stuck(&self) -> bool {
        let since = self.host.directory_reads.stuck_since;
        let since = since.map(|it| it.max(self.host.freezes.thawed_at()));
        since.is_some_and(|it| it + STUCK_DIRECTORY_TIMEOUT <= self.now())
    }

    /// Whether the agreed directory has all that was committed before `moment`. If not, the copy gets another turn soon.
    pub(crate) fn knows_directory_at(&mut self, moment: Moment) -> bool {
        self.request(HostRequest::ConfirmDirectorySince(moment));
        let is_known = self.host.directory_reads.current_at >= Some(moment);
        if !is_known {
            self.wake_after(self.tuning().peer_retry);
        }
        is_known
    }
}
