//! The snapshots that peers are fetching, and reading their pieces.

use reprise_actor::{Pending, Report};
use reprise_replication::History;
use reprise_snapshot::{Proof, Snapshot, SnapshotError};
use reprise_types::{LogIndex, Moment, NodeId};

use crate::host::context::Context;
use crate::limits::{PIECES_IN_FLIGHT, SNAPSHOT_LEASE};
use crate::peers::InFlightKey;
use crate::peers::message::{Message, SnapshotMessage};

#[derive(Default)]
pub(super) struct SnapshotLeases {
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

impl SnapshotLeases {
    pub(super) fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.lent.iter().map(|(snapshot, _)| snapshot)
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
        self.end(index);
        self.lent.push((snapshot, context.now() + SNAPSHOT_LEASE));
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
    fn renew(
        &mut self,
        peer: NodeId,
        index: LogIndex,
        context: &mut Context<'_>,
    ) -> Option<Snapshot> {
        let loan = self.lent.iter_mut().find(|it| it.0.label().index == index);
        let Some((snapshot, until)) = loan else {
            let withdrawn = SnapshotMessage::Withdrawn { index };
            context.send(peer, Message::Snapshot(withdrawn));
            return None;
        };
        *until = context.now() + SNAPSHOT_LEASE;
        Some(snapshot.clone())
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
        let expired = self
            .lent
            .extract_if(.., |(_, until)| context.has_come(*until));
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
