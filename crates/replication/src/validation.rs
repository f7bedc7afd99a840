//! Dropping messages that no sound copy sends. The `raft` crate trusts its peers, and panics on these, which
//! would take down every world on the node. A peer that lies plausibly is beyond this, and the fault model.

use raft::eraftpb::MessageType;
use reprise_types::membership::{Configuration, EntryId, Seats};
use reprise_types::{Epoch, LogIndex};
use reprise_wal::Entry;

use crate::message::{Body, RaftMessage};
use crate::{Group, Message};

/// No epoch or index comes near this, so adding to one cannot overflow.
const LIMIT: u64 = 1 << 62;

impl Group {
    pub(crate) fn is_well_formed(&self, Message { from, body, .. }: &Message) -> bool {
        let is_another = from.node != self.life.node && from.id() != self.life.id();
        is_another
            && match *body {
                Body::Raft(ref message) => self.is_fit_for_raft(message),
                Body::Hello(ref hello) => hello.epoch.0 < LIMIT && could_exist(hello.commit),
                Body::Trimmed { epoch, base } => (1..LIMIT).contains(&epoch.0) && could_exist(base),
                Body::Transfer(_) | Body::AcceptLoss(_) | Body::Outgrown(_) | Body::Rival => true,
            }
    }

    fn is_fit_for_raft(&self, message: &RaftMessage) -> bool {
        // Raft ignores what is from an earlier epoch, and we answer what is for an earlier life.
        let is_current = message.to == self.life.id() && message.term >= self.epoch().0;
        let is_in_log = |index| !is_current || index <= self.last_index().0;
        let is_sound = match message.kind() {
            None => false,
            // It is the one kind that has no epoch.
            Some(MessageType::MsgReadIndex) => {
                return message.term == 0 && message.entries.len() == 1;
            }
            Some(MessageType::MsgAppend) => is_sound_append(message),
            Some(MessageType::MsgHeartbeat) => is_in_log(message.commit),
            Some(MessageType::MsgAppendResponse) => {
                let is_ours = self.is_primary() && message.term == self.epoch().0;
                !is_ours || is_in_log(message.index)
            }
            Some(_) => true,
        };
        let numbers = [
            message.term,
            message.index,
            message.reject_hint.unwrap_or(0),
        ];
        is_sound && message.term > 0 && numbers.iter().all(|&it| it < LIMIT)
    }
}

/// Raft gives epoch 0 for any entry that it lacks, so a claim of that epoch would match them all.
fn could_exist(EntryId { epoch, index }: EntryId) -> bool {
    (epoch.0 == 0) == (index.0 == 0) && epoch.0.max(index.0) < LIMIT
}

fn is_sound_append(message: &RaftMessage) -> bool {
    let mut last = EntryId {
        epoch: Epoch(message.log_term),
        index: LogIndex(message.index),
    };
    could_exist(last)
        && message.entries.iter().all(|entry| {
            let &Entry { epoch, ref data } = entry;
            let is_in_order = (last.epoch.0.max(1)..=message.term).contains(&epoch.0);
            let index = LogIndex(last.index.0 + 1);
            last = EntryId { epoch, index };
            is_in_order
                && entry.is_intact()
                && Configuration::from_entry(data).is_none_or(|it| is_sound(&it, last))
        })
}

/// Each half gives a node one seat, and no two lives share an id in Raft.
fn is_sound(configuration: &Configuration, at: EntryId) -> bool {
    let halves = [configuration.voters, configuration.outgoing];
    let has_one_seat = |half: &Seats| half.lives().all(|it| half.of(it.node) == Some(it));
    let lives = configuration.lives();
    configuration.at == at
        && !configuration.voters.is_empty()
        && halves.iter().all(has_one_seat)
        && (lives.clone()).all(|it| {
            lives
                .clone()
                .all(|other| other == it || other.id() != it.id())
        })
}
