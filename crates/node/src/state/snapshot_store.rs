//! The snapshots that a copy has on disk, and how far each is trusted.
//!
//! A snapshot is first *fresh*. It is proven if it was written from a state that a majority had borne
//! out, and has been read back. Once the disk records that too, it is the *anchor*: the log may be
//! trimmed up to it, and older ones removed. Any other snapshot stays unproven for good.

use reprise_actor::{Pending, Progress, Report};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_snapshot::{Proof, Snapshot, SnapshotError};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId};

use super::Sources;
use super::leases::SnapshotLeases;
use super::scrub::Scrubber;
use crate::host::context::Context;

#[derive(Default)]
pub(super) struct SnapshotStore {
    anchor: Anchor,
    /// A newer one that is proven, until the disk says so.
    proven: Option<(Snapshot, Recording)>,
    fresh: Fresh,
    pub leases: SnapshotLeases,
    /// The one that is being archived, which may take longer than it lasts otherwise.
    held: Option<Snapshot>,
    /// The one that is coming from the archive.
    expected: Option<Snapshot>,
    /// Files are being written that no snapshot here names yet, so none may be removed.
    pub is_being_added_to: bool,
    /// The last that had a sector which could not be read.
    unreadable: Option<LogIndex>,
    scrubber: Scrubber,
    /// Whether there may be files that no snapshot here needs.
    is_cluttered: bool,
    /// Whether one of them could not be read, so that no later one should build on it.
    is_damaged: bool,
}

/// The newest snapshot that the disk records as proven.
#[derive(Default)]
enum Anchor {
    /// None is needed, since the log has its first entry.
    #[default]
    Unneeded,
    /// It is missing or damaged, so this copy has none to give a peer.
    Lost,
    /// Its manifest has been found, but its packs may be damaged.
    Listed(Snapshot),
    /// It has been read back too.
    Sound(Snapshot),
}

enum Recording {
    Due(Moment),
    Writing(Pending<Result<Snapshot, SnapshotError>>),
}

/// The newest snapshot of the present state, until it is the anchor.
#[derive(Default)]
enum Fresh {
    #[default]
    None,
    /// It has just been written, from a state that a majority confirmed.
    Confirmed(Snapshot),
    Unopposed(Snapshot),
    /// The state's hashes differ from another copy's, and no majority has said which is wrong.
    Disputed(Snapshot),
}

impl Anchor {
    fn snapshot(&self) -> Option<&Snapshot> {
        match self {
            Self::Listed(snapshot) | Self::Sound(snapshot) => Some(snapshot),
            Self::Unneeded | Self::Lost => None,
        }
    }
}

impl Fresh {
    fn snapshot(&self) -> Option<&Snapshot> {
        match self {
            Self::Confirmed(snapshot) | Self::Unopposed(snapshot) | Self::Disputed(snapshot) => {
                Some(snapshot)
            }
            Self::None => None,
        }
    }
}

impl SnapshotStore {
    /// The copy has looked through its folder, and has a log that begins after `base`.
    pub(super) fn take_stock(&mut self, newest_proven: Option<Snapshot>, base: LogIndex) {
        self.anchor = match newest_proven.filter(|it| it.label().index >= base) {
            Some(snapshot) => Anchor::Listed(snapshot),
            None if base == LogIndex(0) => Anchor::Unneeded,
            None => Anchor::Lost,
        };
    }

    /// The copy has a new state, from this snapshot.
    pub(super) fn start_from(&mut self, snapshot: Option<Snapshot>) {
        if let Some(proven) = snapshot.clone().filter(|it| it.proof() == Proof::Proven) {
            self.anchor = Anchor::Listed(proven);
        }
        (self.fresh, self.is_cluttered) = (snapshot.map_or(Fresh::None, Fresh::Unopposed), false);
    }

    pub(super) fn add(&mut self, snapshot: Snapshot, is_confirmed: bool) {
        self.is_cluttered = true;
        self.fresh = match is_confirmed {
            true => Fresh::Confirmed(snapshot),
            false => Fresh::Unopposed(snapshot),
        };
    }

    /// The newest snapshot of the present state, if it is one that will never be proven.
    pub(super) fn unproven(&self) -> Option<&Snapshot> {
        match &self.fresh {
            Fresh::Unopposed(it) | Fresh::Disputed(it) if it.proof() == Proof::Unproven => Some(it),
            _ => None,
        }
    }

    /// Whether the log has been trimmed, and there is no snapshot at all to stand for it.
    pub(super) fn is_bare(&self) -> bool {
        matches!(
            (&self.anchor, &self.proven, &self.fresh),
            (Anchor::Lost, None, Fresh::None)
        )
    }

    /// Reads a little more of the anchor. If it is damaged, the saver will write a whole new snapshot.
    pub(super) fn scrub(&mut self, context: &mut Context<'_>) {
        let Some((index, error)) = self.scrubber.advance(self.anchor.snapshot(), context) else {
            return;
        };
        let (world, problem) = (context.world, error.to_string());
        context.report(Report::SnapshotFailed { world, problem });
        self.on_failed_read(index, &error);
    }

    pub(super) fn on_failed_read(&mut self, index: LogIndex, error: &SnapshotError) {
        match error {
            SnapshotError::Damaged { .. } => self.forget_damaged(index),
            // The next read may succeed, so it stays the anchor until there is another.
            _ => (self.is_damaged, self.unreadable) = (true, Some(index)),
        }
    }

    /// The state has been given up, so nothing can prove the snapshots of it that are not yet.
    pub(super) fn distrust(&mut self) {
        self.fresh = Fresh::None;
        self.leases.end_unproven();
    }

    /// Whether a peer that is behind the log could be lent nothing.
    pub(super) fn has_lost_anchor(&self) -> bool {
        matches!(self.anchor, Anchor::Lost) && self.proven.is_none()
    }

    /// The same, or what it would be lent has a bad sector.
    pub(super) fn cannot_lend(&self) -> bool {
        let newest = self.all_proven().next().map(|it| it.label().index);
        self.has_lost_anchor() || newest.is_some() && newest == self.unreadable
    }

    /// Keeps the files of a snapshot that is coming, and the log.
    pub(super) fn expect(&mut self, snapshot: Option<&Snapshot>) {
        self.expected = snapshot.cloned();
    }

    /// That one has come, and takes the place of an anchor that cannot be lent.
    pub(super) fn mend(&mut self, snapshot: Snapshot) {
        (self.anchor, self.unreadable) = (Anchor::Sound(snapshot), None);
    }

    pub(super) fn hold(&mut self, snapshot: Option<&Snapshot>, context: &mut Context<'_>) {
        let index = |it: &Snapshot| it.label().index;
        if self.held.as_ref().map(index) == snapshot.map(index) {
            return;
        }
        let released = std::mem::replace(&mut self.held, snapshot.cloned());
        if released.is_some_and(|old| self.all_proven().all(|it| index(it) != index(&old))) {
            reached("node: a snapshot outlasts its turn for the archive's sake");
            self.is_cluttered = true;
            context.again();
        }
    }

    pub(super) fn clutter(&mut self) {
        self.is_cluttered = true;
    }

    /// What to keep, if it is time to remove the rest. Until the one that the state came from is
    /// confirmed, any older one may be needed.
    pub(super) fn take_clutter(&mut self) -> Option<Vec<Snapshot>> {
        let is_settled = matches!(self.anchor, Anchor::Sound(_)) || self.fresh.snapshot().is_none();
        let kept = self.all_proven().chain(self.fresh.snapshot());
        let kept = kept
            .chain(self.leases.snapshots())
            .chain(&self.held)
            .chain(&self.expected);
        let is_due = is_settled && self.is_cluttered && !self.is_being_added_to;
        let kept = is_due.then(|| kept.cloned().collect())?;
        self.is_cluttered = false;
        Some(kept)
    }

    pub(super) fn has_damage(&self) -> bool {
        self.is_damaged
    }

    pub(super) fn take_damage(&mut self) -> bool {
        std::mem::take(&mut self.is_damaged)
    }

    /// The last entry that no snapshot in use needs.
    pub(super) fn dispensable(&self) -> Option<LogIndex> {
        let anchor = match (&self.anchor, self.fresh.snapshot()) {
            (_, Some(fresh)) if planted("trim-before-agreement") => fresh,
            (Anchor::Sound(anchor), _) => anchor,
            _ => return None,
        };
        let in_use = self
            .leases
            .snapshots()
            .chain(&self.expected)
            .chain([anchor]);
        in_use.map(|snapshot| snapshot.label().index).min()
    }

    /// Offers a snapshot from `first` or later. Returns whether there is one, or soon may be.
    pub(super) fn offer(
        &mut self,
        peer: NodeId,
        first: LogIndex,
        least: Proof,
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        let will_do = |it: &&Snapshot| it.label().index >= first;
        let proven = self.all_proven().find(will_do);
        let (snapshot, proof) = match (proven, &self.fresh, least) {
            (Some(proven), ..) => (proven, Proof::Proven),
            (None, Fresh::Confirmed(fresh) | Fresh::Unopposed(fresh), Proof::Unproven)
                if will_do(&fresh) =>
            {
                reached("node: a snapshot that is not proven is lent to a stopped copy");
                (fresh, Proof::Unproven)
            }
            _ => return self.fresh.snapshot().filter(will_do).is_some(),
        };
        let (snapshot, era) = (snapshot.clone(), sources.era_of(snapshot.label()));
        self.leases
            .offer(peer, snapshot, proof, (era, sources.history), context);
        true
    }

    pub(super) fn advance(
        &mut self,
        progress: &Progress,
        is_forced: bool,
        context: &mut Context<'_>,
    ) {
        self.judge_fresh(progress, is_forced, context);
        self.record_proof(context);
        self.is_cluttered |= self.leases.expire(context);
        for (index, error) in self.leases.send_pieces(context) {
            self.on_failed_read(index, &error);
        }
    }

    pub(super) fn all_proven(&self) -> impl Iterator<Item = &Snapshot> {
        let newest = self.proven.iter().map(|(snapshot, _)| snapshot);
        newest.chain(self.anchor.snapshot())
    }

    /// The anchor, if it has been read back.
    pub(super) fn sound_anchor(&self) -> Option<&Snapshot> {
        self.anchor
            .snapshot()
            .filter(|_| matches!(self.anchor, Anchor::Sound(_)))
    }

    /// Whether another snapshot is on its way to being the anchor.
    pub(super) fn is_changing(&self) -> bool {
        self.fresh.snapshot().is_some()
            || self.proven.is_some()
            || self.expected.is_some()
            || self.is_being_added_to
    }

    fn is_recording(&self) -> bool {
        matches!(self.proven, Some((_, Recording::Writing(_))))
    }

    fn judge_fresh(&mut self, progress: &Progress, is_forced: bool, context: &mut Context<'_>) {
        let is_confirmed = matches!(self.fresh, Fresh::Confirmed(_));
        let Some(fresh) = std::mem::take(&mut self.fresh).snapshot().cloned() else {
            return;
        };
        let (position, checks) = (fresh.position(), &progress.checks);
        // One that the state was loaded from brought its proof along.
        let has_led_right = fresh.proof() == Proof::Proven && Some(position) <= checks.agreed;
        // With no anchor and the third copy gone for good or both others harmed, this copy's word is all there can be.
        let is_third_lost = context
            .other_voters()
            .any(|it| reprise_replication::Host::is_lost(context, it));
        let must_trust_itself = (is_third_lost || is_forced)
            && matches!(self.anchor, Anchor::Lost)
            && !checks.is_disputed;

        if (is_confirmed || has_led_right || must_trust_itself) && !self.is_recording() {
            let (world, bytes) = (context.world, fresh.disk_bytes());
            context.report(Report::Saved {
                world,
                position,
                bytes,
            });
            match fresh.proof() {
                Proof::Proven => self.anchor_at(fresh),
                Proof::Unproven => self.proven = Some((fresh, Recording::Due(context.now()))),
            }
        } else if is_confirmed {
            self.fresh = Fresh::Confirmed(fresh);
        } else if checks.is_disputed {
            self.fresh = Fresh::Disputed(fresh);
        } else {
            self.fresh = Fresh::Unopposed(fresh);
        }
    }

    fn record_proof(&mut self, context: &mut Context<'_>) {
        let Some((snapshot, recording)) = &mut self.proven else {
            return;
        };
        match recording {
            Recording::Due(at) if context.has_come(*at) => {
                let (snapshot, folder) = (snapshot.clone(), context.folder());
                let record = move || snapshot.record_proof(&*folder);
                *recording = Recording::Writing(context.spawn("record a snapshot's proof", record));
            }
            Recording::Due(_) => {}
            Recording::Writing(recorded) => match recorded.take() {
                None => {}
                Some(Ok(snapshot)) => {
                    self.proven = None;
                    self.anchor_at(snapshot);
                    context.again();
                }
                Some(Err(error)) => {
                    let (world, problem) = (context.world, error.to_string());
                    context.report(Report::SnapshotFailed { world, problem });
                    *recording = Recording::Due(context.wake_after(MAX_RETRY_WAIT));
                }
            },
        }
    }

    /// A rebuilt state may prove a snapshot from before the one that the log was trimmed for.
    pub(super) fn anchor_at(&mut self, snapshot: Snapshot) {
        let index = |it: &Snapshot| it.label().index;
        if self.anchor.snapshot().map(index) <= Some(index(&snapshot)) {
            (self.anchor, self.is_cluttered) = (Anchor::Sound(snapshot), true);
        }
    }

    fn forget_damaged(&mut self, index: LogIndex) {
        let is_it = |snapshot: &Snapshot| snapshot.label().index == index;
        if self.anchor.snapshot().is_some_and(is_it) {
            self.anchor = Anchor::Lost;
        }
        if self.fresh.snapshot().is_some_and(is_it) {
            self.fresh = Fresh::None;
        }
        self.proven.take_if(|(snapshot, _)| is_it(snapshot));
        self.is_damaged = true;
    }
}
