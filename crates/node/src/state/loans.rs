//! The snapshots that peers are fetching, and reading their pieces.

use reprise_actor::{Pending, Report};
use reprise_replication::History;
use reprise_snapshot::{Proof, Snapshot, SnapshotError};
use reprise_types::{LogIndex, Moment, NodeId};

use crate::limits::{PIECES_IN_FLIGHT, SNAPSHOT_LEASE};
use crate::peers::Cargo;
use crate::peers::message::{Message, SnapshotMessage};
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(super) struct Loans {
    /// Each snapshot, and until when it is kept.
    lent: Vec<(Snapshot, Moment)>,
    reads: Vec<Read>,
}

struct Read {
    peer: NodeId,
    index: LogIndex,
    number: u32,
    bytes: Pending<Result<Vec<u8>, SnapshotError>>,
}

impl Loans {
    pub(super) fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.lent.iter().map(|(snapshot, _)| snapshot)
    }

    pub(super) fn offer(
        &mut self,
        peer: NodeId,
        snapshot: Snapshot,
        proof: Proof,
        (era, history): (u64, History),
        turn: &mut Turn<'_>,
    ) {
        let (index, manifest) = (snapshot.label().index, snapshot.manifest().clone());
        let offer = SnapshotMessage::Offer {
            index,
            manifest,
            proof,
            era,
            history,
        };
        if !turn.is_crossing(peer, Cargo::Offer(index)) {
            turn.send_cargo(peer, Cargo::Offer(index), Message::Snapshot(offer));
        }
        self.end(index);
        self.lent.push((snapshot, turn.now() + SNAPSHOT_LEASE));
    }

    /// Returns whether the snapshot was on loan.
    fn end(&mut self, index: LogIndex) -> bool {
        let ended = self
            .lent
            .extract_if(.., |(it, _)| it.label().index == index);
        ended.count() > 0
    }

    pub(super) fn end_unproven(&mut self) {
        self.lent.retain(|(it, _)| it.proof() == Proof::Proven);
    }

    /// Keeps a snapshot for longer, or tells the peer that it is too late.
    fn renew(&mut self, peer: NodeId, index: LogIndex, turn: &mut Turn<'_>) -> Option<Snapshot> {
        let loan = self.lent.iter_mut().find(|it| it.0.label().index == index);
        let Some((snapshot, until)) = loan else {
            let withdrawn = SnapshotMessage::Withdrawn { index };
            turn.send(peer, Message::Snapshot(withdrawn));
            return None;
        };
        *until = turn.now() + SNAPSHOT_LEASE;
        Some(snapshot.clone())
    }

    pub(super) fn on_reminder(
        &mut self,
        peer: NodeId,
        index: LogIndex,
        round: u32,
        turn: &mut Turn<'_>,
    ) {
        if self.renew(peer, index, turn).is_some() {
            let reads = self
                .reads
                .iter()
                .filter(|it| (it.peer, it.index) == (peer, index));
            let reading = reads.map(|read| read.number).collect();
            turn.send(
                peer,
                Message::Snapshot(SnapshotMessage::Reminded {
                    index,
                    round,
                    reading,
                }),
            );
        }
    }

    pub(super) fn lend(&mut self, peer: NodeId, index: LogIndex, number: u32, turn: &mut Turn<'_>) {
        let Some(snapshot) = self.renew(peer, index, turn) else {
            return;
        };
        let reads = || self.reads.iter().filter(|read| read.peer == peer);
        if reads().count() < PIECES_IN_FLIGHT && reads().all(|read| read.number != number) {
            let folder = turn.folder();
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

    /// Returns whether any loan has run out.
    pub(super) fn expire(&mut self, turn: &mut Turn<'_>) -> bool {
        let expired = self.lent.extract_if(.., |(_, until)| turn.has_come(*until));
        expired.count() > 0
    }

    /// Sends the pieces that have been read. Returns the snapshots that turned out to be damaged.
    pub(super) fn send_pieces(&mut self, turn: &mut Turn<'_>) -> Vec<(LogIndex, SnapshotError)> {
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
                    turn.send(peer, Message::Snapshot(piece));
                }
                // If its lease has run out, its files may simply have been removed.
                Some(Err(error)) if self.end(index) => {
                    let (world, problem) = (turn.world, error.to_string());
                    turn.report(Report::SnapshotFailed { world, problem });
                    damaged.extend(error.is_damage().then_some((index, error)));
                }
                Some(Err(_)) => {}
            }
        }
        damaged
    }
}
