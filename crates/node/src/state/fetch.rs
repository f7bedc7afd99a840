//! Fetching a peer's snapshot, a few pieces at a time.
//!
//! The receiver asks for everything, so the sender keeps no state but a lease. What has arrived is
//! on disk under the names that it will keep, so a transfer that starts again finds it there.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_actor::{Pending, Report};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_snapshot::{Need, Proof, Receiver, Snapshot, SnapshotError};
use reprise_types::membership::EntryId;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId};

use super::transfer::{Piece, Transfer};
use crate::host::context::Context;
use crate::limits::{PIECES_IN_FLIGHT, PIECES_SOUGHT_AT_ONCE};
use crate::peers::message::{Message, SnapshotMessage};

/// How many rounds of asking leave out the primary, to spare it, or a source that let us down.
const ROUNDS_WITHOUT_PRIMARY: u32 = 3;
/// A source whose disk has stalled still makes offers. It is left after so many rounds that bring no piece.
const MAX_IDLE_ROUNDS: u32 = 4;
/// A source may be out of reach for so many of `Tuning::peer_timeout`, as when a packet is lost, and its pieces still come.
const TIMEOUTS_OF_OUTAGE: u32 = 5;

pub(super) struct Fetch {
    terms: Terms,
    transfer: Option<Transfer>,
    /// The job that has the receiver. It outlives its transfer, so that two never write at once.
    storing: Option<Pending<Result<Stored, SnapshotError>>>,
    ask_at: Moment,
    /// How often in a row we have asked and heard nothing.
    silences: u32,
    /// The last source that stopped sending.
    shunned: Option<NodeId>,
    /// The era of the offer that was last taken up.
    offered_era: u64,
    /// How many jobs have stored pieces, or found them here already.
    stored: usize,
    /// Whether any could not.
    has_failed: bool,
}

/// What is asked for. It changes as the log does.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub first: LogIndex,
    pub proof: Proof,
    /// One that is not proven must lie within the log, since it may not take the log's place.
    pub commit: LogIndex,
    /// Where the log begins, if an earlier snapshot would do once the entries from there have come.
    pub fetch_entries: Option<EntryId>,
    /// The era whose history it must be part of.
    pub era: u64,
    /// The peer to spare.
    pub primary: Option<NodeId>,
    /// Whether to ask the primary first after all. Only the peer that lends a snapshot keeps the log after it.
    pub is_outrun: bool,
}

pub(super) enum Stored {
    More(Box<Receiver>),
    Done(Snapshot),
}

impl Terms {
    fn admit(&self, index: LogIndex, proof: Proof, era: u64) -> bool {
        let is_within_log = index <= self.commit || planted("lend-unproven-snapshot");
        index >= self.first
            && era >= self.era
            && (proof == Proof::Proven || proof == self.proof && is_within_log)
    }
}

impl Fetch {
    pub(super) fn new(terms: Terms, context: &Context<'_>) -> Self {
        Self {
            terms,
            transfer: None,
            storing: None,
            ask_at: context.now(),
            silences: 0,
            shunned: None,
            offered_era: 0,
            stored: 0,
            has_failed: false,
        }
    }

    /// Whether everyone who can send has been asked, several times, and no one has made an offer.
    pub(super) fn is_in_vain(&self) -> bool {
        let rounds = ROUNDS_WITHOUT_PRIMARY * if self.shunned.is_some() { 1 } else { 2 };
        self.is_idle() && self.silences >= rounds
    }

    pub(super) fn is_idle(&self) -> bool {
        self.transfer.is_none() && self.storing.is_none()
    }

    /// Whether that is all that holds it up.
    pub(super) fn awaits_offer(&self) -> bool {
        self.is_idle() && !self.has_failed
    }

    pub(super) fn stored(&self) -> usize {
        self.stored
    }

    /// Whether every peer has been asked, and none has made an offer.
    pub(super) fn is_unanswered(&self) -> bool {
        self.is_idle() && self.silences > ROUNDS_WITHOUT_PRIMARY + 1
    }

    /// The terms have changed for the better, so it is worth asking again.
    pub(super) fn take_heart(&mut self, context: &mut Context<'_>) {
        (self.silences, self.ask_at) = (0, context.wake_after(context.tuning().peer_retry));
    }

    pub(super) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        context: &mut Context<'_>,
    ) {
        let is_ours = |it: &Transfer, index| (it.source, it.index) == (from, index);
        match (message, &mut self.transfer) {
            (
                SnapshotMessage::Offer {
                    index,
                    manifest,
                    proof,
                    era,
                    ..
                },
                None,
            ) if self.terms.admit(index, proof, era) && self.storing.is_none() => {
                self.offered_era = era;
                let folder = context.folder();
                let begin = move || {
                    store(
                        Box::new(Receiver::new(folder, manifest, proof)?),
                        Vec::new(),
                    )
                };
                self.storing = Some(context.spawn("receive a snapshot", begin));
                self.transfer = Some(Transfer::new(from, index));
            }
            (
                SnapshotMessage::Piece {
                    index,
                    number,
                    bytes,
                },
                Some(transfer),
            ) if is_ours(transfer, index) => {
                if !transfer.on_piece((number, bytes), context) {
                    return;
                }
            }
            (
                SnapshotMessage::Reminded {
                    index,
                    round,
                    reading,
                },
                Some(transfer),
            ) if is_ours(transfer, index) => {
                self.silences += u32::from(transfer.on_reminded(round, &reading, context));
                return;
            }
            (SnapshotMessage::Withdrawn { index }, Some(transfer)) if is_ours(transfer, index) => {
                reached("node: a snapshot is withdrawn during its transfer");
                self.transfer = None;
            }
            _ => return,
        }
        self.silences = 0;
        self.ask_at = context.now() + self.timeout(context);
    }

    pub(super) fn advance(&mut self, terms: Terms, context: &mut Context<'_>) -> Option<Snapshot> {
        self.terms = terms;
        if let Some(stored) = self.storing.as_ref().and_then(Pending::take) {
            self.storing = None;
            match (stored, &mut self.transfer) {
                (Ok(_), _) if self.offered_era < terms.era => self.transfer = None,
                (Ok(Stored::Done(snapshot)), _) => return Some(snapshot),
                (Ok(Stored::More(receiver)), Some(transfer)) => {
                    // After a failure, each new transfer would count its first job again.
                    self.stored += usize::from(!self.has_failed || transfer.has_begun);
                    transfer.take_back(receiver, context);
                }
                (Ok(Stored::More(_)), None) => {}
                (Err(error), _) => {
                    self.has_failed = true;
                    context.report(Report::SnapshotFailed {
                        world: context.world,
                        problem: error.to_string(),
                    });
                    (self.transfer, self.ask_at) = (None, context.now() + MAX_RETRY_WAIT);
                }
            }
        }

        let outage = context.tuning().peer_timeout * TIMEOUTS_OF_OUTAGE;
        self.transfer.take_if(|transfer| {
            let down_since = context.host.peers.down_since(transfer.source);
            down_since.is_some_and(|since| context.has_come(since + outage))
        });
        if let Some((receiver, arrived)) = self.transfer.as_mut().and_then(Transfer::take_work) {
            self.storing =
                Some(context.spawn("receive a snapshot", move || store(receiver, arrived)));
        }

        if context.has_come(self.ask_at) {
            self.ask_again(context);
        }
        None
    }

    fn ask_again(&mut self, context: &mut Context<'_>) {
        // A source that owns up to its stall gets no benefit of the doubt.
        let is_ailing = |source| !context.host.peers.is_willing_to_lead(source);
        let rounds = |source| {
            if is_ailing(source) {
                1
            } else {
                MAX_IDLE_ROUNDS
            }
        };
        let has_stalled = |it: &Transfer| it.is_waiting() && self.silences >= rounds(it.source);
        if let Some(stalled) = self
            .transfer
            .take_if(|it| has_stalled(it) && !planted("stay-with-stalled-source"))
        {
            reached("node: a transfer is given up for another source");
            (self.shunned, self.silences) = (Some(stalled.source), 0);
        }

        let is_congested = |&peer: &NodeId| context.host.peers.is_congested(peer, context.now());
        if let Some(transfer) = &mut self.transfer {
            transfer.remind(context);
        } else if self.silences == 0 || !self.peers_to_ask(context).iter().any(is_congested) {
            self.ask_for_offers(context);
            self.silences += 1;
        }
        self.ask_at = context.wake_after(self.timeout(context));
    }

    fn ask_for_offers(&self, context: &mut Context<'_>) {
        let Terms {
            first,
            proof,
            fetch_entries,
            ..
        } = self.terms;
        for peer in self.peers_to_ask(context) {
            context.send(
                peer,
                Message::Snapshot(SnapshotMessage::Want { first, proof }),
            );
            if let Some(base) = fetch_entries {
                context.send(peer, Message::FetchEntries { base });
            }
        }
    }

    /// The other voters, and any that may have become one since our log ended. One is spared at first, if
    /// another is within reach.
    fn peers_to_ask(&self, context: &Context<'_>) -> Vec<NodeId> {
        let primary = self.terms.primary;
        let likely = context
            .host
            .likely_voters(context.world)
            .into_iter()
            .chain(primary);
        let peers = BTreeSet::from_iter(context.other_voters().chain(likely));
        let mut peers = Vec::from_iter(peers.into_iter().filter(|&it| it != context.config().node));

        let is_preferred = |peer| match self.shunned {
            Some(shunned) => peer != shunned,
            None => (Some(peer) == primary) == self.terms.is_outrun,
        };
        let can_lend = |&peer: &NodeId| is_preferred(peer) && context.host.peers.is_up(peer);
        if self.silences < ROUNDS_WITHOUT_PRIMARY && peers.iter().any(can_lend) {
            peers.retain(|&peer| is_preferred(peer));
        }
        peers
    }

    fn timeout(&self, context: &Context<'_>) -> Duration {
        let unanswered = self.transfer.as_ref().map_or(0, Transfer::unanswered);
        MAX_RETRY_WAIT.min(context.tuning().peer_timeout * self.silences.max(unanswered).max(1))
    }
}

/// Writes the pieces that have come, and works out which to ask for next.
pub(super) fn store(
    mut receiver: Box<Receiver>,
    pieces: Vec<Piece>,
) -> Result<Stored, SnapshotError> {
    pieces
        .iter()
        .try_for_each(|(number, bytes)| receiver.accept(*number, bytes))?;
    for _ in 0..PIECES_SOUGHT_AT_ONCE {
        if receiver.outstanding().count() >= PIECES_IN_FLIGHT
            || receiver.next_need()? == Need::Nothing
        {
            break;
        }
    }
    match receiver.is_complete() {
        true => receiver.finish().map(Stored::Done),
        false => Ok(Stored::More(receiver)),
    }
}
