//! The snapshots that peers are fetching, and reading their pieces.

use std::collections::BTreeSet;

use reprise_actor::{Pending, Report};
use reprise_replication::History;
use reprise_snapshot::{Proof, Snapshot, SnapshotError};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, NodeId};

use crate::host::context::Context;
use crate::limits::{PIECES_IN_FLIGHT, SNAPSHOT_LEASE};
use crate::peers::InFlightKey;
use crate::peers::message::{Message, SnapshotMessage};

#[derive(Default)]
pub(super) struct SnapshotLeases {
    lent: Vec<Loan>,
    reads: Vec<Read>,
}

struct Loan {
    snapshot: Snapshot,
    until: Moment,
    /// Those that it has been offered to.
    peers: BTreeSet<NodeId>,
}

impl Loan {
    fn is_at(&self, index: LogIndex) -> bool {
        self.snapshot.label().index == index
    }
}

struct Read {
    peer: NodeId,
    index: LogIndex,
    number: u32,
    bytes: Pending<Result<Vec<u8>, SnapshotError>>,
}

impl SnapshotLeases {
    pub(super) fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.lent.iter().map(|it| &it.snapshot)
    }

    pub(super) fn offer(
        &mut self,
        peer: NodeId,
        snapshot: Snapshot,
        proof: Proof,
        (era, history): (u64, History),
        context: &mut Context<'_>,
    ) {
        let (index, manifest) = (snapshot.label().index, snapshot.manifest().clone());
        let mut peers = self.make_way_for(&snapshot, context);
        let offer = SnapshotMessage::Offer {
            index,
            manifest,
            proof,
            era,
            history,
        };
        if !context.is_crossing(peer, InFlightKey::Offer(index)) {
            context.send_keyed(peer, InFlightKey::Offer(index), Message::Snapshot(offer));
        }
        peers.insert(peer);
        self.lent.push(Loan {
            snapshot,
            until: context.now() + SNAPSHOT_LEASE,
            peers,
        });
    }

    /// Ends the loan at this snapshot's index, and returns the peers that may go on fetching.
    ///
    /// Peers ask for pieces by the index alone, so another snapshot that has it must be withdrawn from them.
    fn make_way_for(&mut self, snapshot: &Snapshot, context: &mut Context<'_>) -> BTreeSet<NodeId> {
        let index = snapshot.label().index;
        let Some(loan) = self.lent.extract_if(.., |it| it.is_at(index)).next() else {
            return BTreeSet::new();
        };
        if loan.snapshot.manifest() == snapshot.manifest() {
            return loan.peers;
        }
        reached("node: a snapshot on loan gives way to another of its index");
        self.reads.retain(|it| it.index != index);
        for peer in loan.peers {
            let withdrawn = SnapshotMessage::Withdrawn { index };
            context.send(peer, Message::Snapshot(withdrawn));
        }
        BTreeSet::new()
    }

    /// Returns whether the snapshot was on loan.
    fn end(&mut self, index: LogIndex) -> bool {
        self.lent.extract_if(.., |it| it.is_at(index)).count() > 0
    }

    pub(super) fn end_unproven(&mut self) {
        self.lent.retain(|it| it.snapshot.proof() == Proof::Proven);
    }

    /// Keeps a snapshot for longer, or tells the peer that it is too late.
    fn renew(
        &mut self,
        peer: NodeId,
        index: LogIndex,
        context: &mut Context<'_>,
    ) -> Option<Snapshot> {
        let Some(loan) = self.lent.iter_mut().find(|it| it.is_at(index)) else {
            let withdrawn = SnapshotMessage::Withdrawn { index };
            context.send(peer, Message::Snapshot(withdrawn));
            return None;
        };
        loan.until = context.now() + SNAPSHOT_LEASE;
        Some(loan.snapshot.clone())
    }

    pub(super) fn on_reminder(
        &mut self,
        peer: NodeId,
        index: LogIndex,
        round: u32,
        context: &mut Context<'_>,
    ) {
        if self.renew(peer, index, context).is_some() {
            let reads = self
                .reads
                .iter()
                .filter(|it| (it.peer, it.index) == (peer, index));
            let reading = reads.map(|read| read.number).collect();
            context.send(
                peer,
                Message::Snapshot(SnapshotMessage::Reminded {
                    index,
                    round,
                    reading,
                }),
            );
        }
    }

    pub(super) fn lend(
        &mut self,
        peer: NodeId,
        index: LogIndex,
        number: u32,
        context: &mut Context<'_>,
    ) {
        let Some(snapshot) = self.renew(peer, index, context) else {
            return;
        };
        let reads = || self.reads.iter().filter(|read| read.peer == peer);
        if reads().count() < PIECES_IN_FLIGHT && reads().all(|read| read.number != number) {
            let folder = context.folder();
            let bytes = context.spawn("read a piece", move || {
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

    /// Returns whether any loan has run out.
    pub(super) fn expire(&mut self, context: &mut Context<'_>) -> bool {
        let expired = self.lent.extract_if(.., |it| context.has_come(it.until));
        expired.count() > 0
    }

    /// Sends the pieces that have been read. Returns the snapshots that turned out to be damaged.
    pub(super) fn send_pieces(
        &mut self,
        context: &mut Context<'_>,
    ) -> Vec<(LogIndex, SnapshotError)> {
        let mut damaged = Vec::new();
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
                    let bytes = bytes.into();
                    let piece = SnapshotMessage::Piece {
                        index,
                        number,
                        bytes,
                    };
                    context.send(peer, Message::Snapshot(piece));
                }
                // If its lease has run out, its files may simply have been removed.
                Some(Err(error)) if self.end(index) => {
                    let (world, problem) = (context.world, error.to_string());
                    context.report(Report::SnapshotFailed { world, problem });
                    damaged.extend(error.is_damage().then_some((index, error)));
                }
                Some(Err(_)) => {}
            }
        }
        damaged
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Epoch;

    use super::*;
    use crate::fixture::{run_jobs, sent_by, snapshot_in, with_context};

    const INDEX: LogIndex = LogIndex(7);

    /// Peers 2 and 3 have been offered one snapshot, and a piece is being read for 2, when 4 is offered one of this
    /// epoch. Returns who is told of a withdrawal, and whether that piece is still to be sent.
    fn after_an_offer_from(epoch: Epoch) -> (Vec<NodeId>, bool) {
        let (mut leases, mut withdrawn) = (SnapshotLeases::default(), Vec::new());
        with_context(|context| {
            let sent = sent_by(context, |context| {
                for (peer, epoch) in [(2, Epoch(1)), (3, Epoch(1)), (4, epoch)] {
                    let (snapshot, past) = (snapshot_in(epoch, INDEX.0), Default::default());
                    leases.offer(NodeId(peer), snapshot, Proof::Proven, past, context);
                    if peer == 2 {
                        leases.lend(NodeId(peer), INDEX, 0, context);
                    }
                }
            });
            assert_eq!(run_jobs(context), ["read a piece"]);
            withdrawn.extend(sent.into_iter().filter_map(|(peer, it)| {
                matches!(
                    it,
                    Message::Snapshot(SnapshotMessage::Withdrawn { index: INDEX })
                )
                .then_some(peer)
            }));
        });
        assert!(leases.snapshots().map(|it| it.label().epoch).eq([epoch]));
        (withdrawn, !leases.reads.is_empty())
    }

    #[test]
    fn a_snapshot_is_withdrawn_from_those_who_are_fetching_it_when_another_takes_its_index() {
        let borrowers = vec![NodeId(2), NodeId(3)];

        assert_eq!(after_an_offer_from(Epoch(2)), (borrowers, false));
        assert_eq!(after_an_offer_from(Epoch(1)), (Vec::new(), true));
    }
}
