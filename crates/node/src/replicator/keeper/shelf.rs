//! The snapshots that a copy has on disk, and lending them to peers.

use reprise_disk::snapshot::{Snapshot, SnapshotError};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId};

use crate::Report;
use crate::limits::{PIECES_IN_FLIGHT, PROOF_WAIT, SNAPSHOT_LEASE};
use crate::pending::Pending;
use crate::replicator::Progress;
use crate::replicator::message::{Message, SnapshotMessage};
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(super) struct Shelf {
    /// The newest whose hashes a majority has borne out. Only this one lets the log be trimmed.
    agreed: Option<Snapshot>,
    /// A newer one, which has been read back and awaits a majority.
    fresh: Option<Snapshot>,
    /// Stands in for `agreed` after a restart, for lending only.
    proven_earlier: Option<Snapshot>,
    /// Takes its place if the log does not begin there. It is proven, unless the one that was has
    /// been lost or damaged.
    presumed: Option<Snapshot>,
    /// The proven one could not be read, so peers may have to make do with another.
    has_lost_proven: bool,
    /// This copy's hashes differ from another's, and no majority has said which is wrong.
    is_disputed: bool,
    /// When to stop hoping for a proven one, which a peer is waiting for.
    hope_until: Option<Moment>,
    /// Those that peers are fetching, and until when they are kept.
    lent: Vec<(Snapshot, Moment)>,
    reads: Vec<Read>,
    /// Whether there may be files that no snapshot here needs.
    is_cluttered: bool,
    /// Whether one of them could not be read, so that no later one should build on it.
    is_damaged: bool,
}

struct Read {
    peer: NodeId,
    index: LogIndex,
    number: u32,
    bytes: Pending<Result<Vec<u8>, SnapshotError>>,
}

impl Shelf {
    pub(super) fn add(&mut self, snapshot: Snapshot) {
        self.fresh = Some(snapshot);
        self.is_cluttered = true;
    }

    /// The copy has a new state, from this snapshot, and a log that begins after `base`.
    pub(super) fn replace(
        &mut self,
        snapshot: Option<Snapshot>,
        oldest: Option<Snapshot>,
        base: LogIndex,
    ) {
        // A log is cut only for a proven snapshot, and those before that one are removed.
        self.presumed = oldest.or(snapshot.clone()).filter(|_| base > LogIndex(0));
        self.proven_earlier = self.presumed.take_if(|it| it.label().index == base);
        self.hope_until = None;
        // Until a majority bears this one out, an older one may still be needed, so none is removed.
        (self.agreed, self.fresh, self.is_cluttered) = (None, snapshot, false);
    }

    /// The state may have been wrong when the fresh snapshot was taken.
    pub(super) fn distrust(&mut self) {
        (self.fresh, self.presumed) = (None, None);
        self.lent.clear();
    }

    pub(super) fn clutter(&mut self) {
        self.is_cluttered = true;
    }

    /// What to keep, if it is time to remove the rest.
    pub(super) fn take_clutter(&mut self) -> Option<Vec<Snapshot>> {
        let is_settled = self.agreed.is_some() || self.fresh.is_none();
        let kept = self
            .agreed
            .iter()
            .chain(&self.proven_earlier)
            .chain(&self.presumed)
            .chain(&self.fresh)
            .chain(self.lent.iter().map(|(it, _)| it));
        (is_settled && std::mem::take(&mut self.is_cluttered)).then(|| kept.cloned().collect())
    }

    pub(super) fn take_damage(&mut self) -> bool {
        std::mem::take(&mut self.is_damaged)
    }

    /// The last entry that no snapshot in use needs.
    pub(super) fn dispensable(&self) -> Option<LogIndex> {
        let fresh = self
            .fresh
            .as_ref()
            .filter(|_| planted("trim-before-agreement"));
        let agreed = fresh.or(self.agreed.as_ref())?;
        let lent = self.lent.iter().map(|(snapshot, _)| snapshot);
        lent.chain([agreed])
            .map(|snapshot| snapshot.label().index)
            .min()
    }

    /// Offers a snapshot from `first` or later. Returns whether there is one, or soon may be.
    pub(super) fn offer(
        &mut self,
        peer: NodeId,
        first: LogIndex,
        is_desperate: bool,
        turn: &mut Turn<'_>,
    ) -> bool {
        let is_reckless = planted("lend-unproven-snapshot");
        let lends_any = is_reckless || is_desperate || self.has_given_up(turn);
        let lends_fresh =
            is_reckless || (is_desperate || self.has_lost_proven) && !self.is_disputed;
        let will_do = |it: &&Snapshot| it.label().index >= first;
        let proven = self.agreed.iter().chain(&self.proven_earlier).find(will_do);
        let fresh = self.fresh.iter().find(will_do);
        let unproven = (self.presumed.iter().find(will_do)).or(fresh.filter(|_| lends_fresh));
        let Some(snapshot) = proven.or(unproven.filter(|_| lends_any)).cloned() else {
            return fresh.is_some();
        };
        let (index, manifest) = (snapshot.label().index, snapshot.manifest().clone());
        turn.send(
            peer,
            Message::Snapshot(SnapshotMessage::Offer { index, manifest }),
        );

        self.lent.retain(|(lent, _)| lent.label().index != index);
        self.lent.push((snapshot, turn.now() + SNAPSHOT_LEASE));
        true
    }

    /// A copy with no snapshot that it knows to be proven may also be astray, so the third voter gets
    /// time to say so. But that one may be gone for good, and then the world needs the peer who asks.
    fn has_given_up(&mut self, turn: &Turn<'_>) -> bool {
        if self.presumed.is_none() && !self.has_lost_proven {
            return false;
        }
        let has_given_up = turn.now() >= *self.hope_until.get_or_insert(turn.now() + PROOF_WAIT);
        if has_given_up {
            reached("node: a lender stops waiting for its snapshot to be proven");
        }
        has_given_up
    }

    pub(super) fn lend(&mut self, peer: NodeId, index: LogIndex, number: u32, turn: &mut Turn<'_>) {
        let Some((snapshot, until)) = self
            .lent
            .iter_mut()
            .find(|(it, _)| it.label().index == index)
        else {
            return turn.send(
                peer,
                Message::Snapshot(SnapshotMessage::Withdrawn { index }),
            );
        };
        *until = turn.now() + SNAPSHOT_LEASE;

        let reads = || self.reads.iter().filter(|read| read.peer == peer);
        if reads().count() < PIECES_IN_FLIGHT && reads().all(|read| read.number != number) {
            let (snapshot, folder) = (snapshot.clone(), turn.folder());
            let bytes = turn.spawn("read a piece", move || {
                snapshot.read_piece(&*folder, number)
            });
            self.reads.push(Read {
                peer,
                index,
                number,
                bytes,
            });
        }
    }

    pub(super) fn advance(&mut self, progress: &Progress, turn: &mut Turn<'_>) {
        self.is_disputed = progress.checks.is_disputed;
        if let Some(fresh) = self
            .fresh
            .take_if(|it| Some(it.position()) <= progress.checks.agreed)
        {
            turn.report(Report::Saved {
                world: turn.world,
                position: fresh.position(),
                bytes: fresh.disk_bytes(),
            });
            (self.agreed, self.proven_earlier, self.has_lost_proven) = (Some(fresh), None, false);
            (self.presumed, self.hope_until) = (None, None);
            self.is_cluttered = true;
        }

        let lent = self.lent.len();
        self.lent.retain(|(_, until)| !turn.has_come(*until));
        self.is_cluttered |= self.lent.len() < lent;

        for read in std::mem::take(&mut self.reads) {
            let Read {
                peer,
                index,
                number,
                ..
            } = read;
            match read.bytes.take() {
                None => self.reads.push(read),
                Some(Ok(bytes)) => {
                    let piece = SnapshotMessage::Piece {
                        index,
                        number,
                        bytes: bytes.into(),
                    };
                    turn.send(peer, Message::Snapshot(piece));
                }
                Some(Err(error)) => self.on_unreadable(index, &error, turn),
            }
        }
    }

    fn on_unreadable(&mut self, index: LogIndex, error: &SnapshotError, turn: &mut Turn<'_>) {
        let is_it = |snapshot: &Snapshot| snapshot.label().index == index;
        // If its lease has run out, its files may simply have been removed.
        if self.lent.extract_if(.., |(it, _)| is_it(it)).count() > 0 {
            turn.report(Report::SnapshotFailed {
                world: turn.world,
                problem: error.to_string(),
            });
            let trusted = [
                &mut self.agreed,
                &mut self.proven_earlier,
                &mut self.presumed,
            ];
            let lost = trusted.map(|it| it.take_if(|it| is_it(it)));
            self.has_lost_proven |= lost.iter().any(Option::is_some);
            self.fresh.take_if(|it| is_it(it));
            self.is_damaged = true;
        }
    }
}
