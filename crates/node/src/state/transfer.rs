//! The pieces that one source has been asked for.
//!
//! No wait is long enough to show that a piece is lost, since the link may be of any speed. But messages cross it
//! in order. So the source is sent a reminder, and a piece is missed only once the answer to that has come without it.

use std::collections::BTreeMap;

use reprise_snapshot::Receiver;
use reprise_types::probe::reached;
use reprise_types::{Bytes, LogIndex, Moment, NodeId};

use crate::host::context::Context;
use crate::limits::PIECES_IN_FLIGHT;
use crate::peers::message::{Message, SnapshotMessage};

/// A piece's number, and its bytes.
pub(super) type Piece = (u32, Bytes);

pub(super) struct Transfer {
    pub source: NodeId,
    pub index: LogIndex,
    /// `None` while a job has it.
    receiver: Option<Box<Receiver>>,
    /// When each was first asked for, and the last reminder that can say nothing new of it.
    asked: BTreeMap<u32, (Moment, u32)>,
    /// How many may be. Whatever else the source has to say waits behind them, so a slow link gets one.
    window: usize,
    arrived: Vec<Piece>,
    /// The last reminder that was sent, and the last that was answered.
    round: u32,
    answered: u32,
    /// Whether the job that opens the receiver has ended.
    pub has_begun: bool,
}

impl Transfer {
    pub(super) fn new(source: NodeId, index: LogIndex) -> Self {
        Self {
            source,
            index,
            receiver: None,
            asked: BTreeMap::new(),
            window: 1,
            arrived: Vec::new(),
            round: 0,
            answered: 0,
            has_begun: false,
        }
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.asked.is_empty()
    }

    pub(super) fn unanswered(&self) -> u32 {
        self.round.saturating_sub(self.answered)
    }

    /// Returns whether it was awaited.
    pub(super) fn on_piece(&mut self, piece: Piece, context: &Context<'_>) -> bool {
        let Some((asked_at, _)) = self.asked.remove(&piece.0) else {
            return false;
        };
        self.window = match context.now().since(asked_at) <= context.tuning().peer_timeout {
            true => PIECES_IN_FLIGHT.min(self.window * 2),
            false => (self.window / 2).max(1),
        };
        self.arrived.push(piece);
        true
    }

    pub(super) fn remind(&mut self, context: &mut Context<'_>) {
        if self.is_waiting() {
            self.round += 1;
            let (index, round) = (self.index, self.round);
            context.send(
                self.source,
                Message::Snapshot(SnapshotMessage::Remind { index, round }),
            );
        }
    }

    /// Asks again for what is lost. Returns whether any piece should have come before this answer.
    pub(super) fn on_reminded(
        &mut self,
        round: u32,
        reading: &[u32],
        context: &mut Context<'_>,
    ) -> bool {
        self.answered = round;
        let mut missed = Vec::new();
        for (&number, (_, since)) in self.asked.iter_mut().filter(|(_, it)| it.1 < round) {
            *since = self.round;
            missed.push(number);
        }
        for &number in missed.iter().filter(|it| !reading.contains(it)) {
            reached("node: a piece that was lost is asked for again");
            self.ask(number, context);
        }
        !missed.is_empty()
    }

    /// The receiver and the pieces for it, if a job has something to do.
    pub(super) fn take_work(&mut self) -> Option<(Box<Receiver>, Vec<Piece>)> {
        let has_work = !self.arrived.is_empty() || self.asked.is_empty();
        let receiver = self.receiver.take_if(|_| has_work)?;
        Some((receiver, std::mem::take(&mut self.arrived)))
    }

    pub(super) fn take_back(&mut self, receiver: Box<Receiver>, context: &mut Context<'_>) {
        for number in receiver.outstanding() {
            let has_arrived = self.arrived.iter().any(|(arrived, _)| *arrived == number);
            if !has_arrived && self.asked.len() < self.window && !self.asked.contains_key(&number) {
                self.asked.insert(number, (context.now(), self.round));
                self.ask(number, context);
            }
        }
        (self.receiver, self.has_begun) = (Some(receiver), true);
    }

    fn ask(&self, number: u32, context: &mut Context<'_>) {
        let index = self.index;
        context.send(
            self.source,
            Message::Snapshot(SnapshotMessage::WantPiece { index, number }),
        );
    }
}
