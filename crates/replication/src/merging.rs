//! Making one message of several that a primary has for the same copy.
//!
//! The result is one that the primary could have made afresh, since its log only grows within an epoch. So holding
//! messages back to merge them is to Raft no more than a delay, or the loss of a heartbeat.

use raft::eraftpb::MessageType::{MsgAppend, MsgHeartbeat};

use crate::Message;
use crate::message::{Body, RaftMessage};

impl Message {
    /// The number and the size of its entries, if it only brings a copy up to date. No question waits on such a one.
    pub fn update_size(&self) -> Option<(usize, usize)> {
        let entries = &self.update()?.entries;
        Some((entries.len(), entries.iter().map(|it| it.data.len()).sum()))
    }

    /// Makes this say what a later message does too. It gives that back if the two cannot be merged.
    pub fn merge(&mut self, mut later: Self) -> Option<Self> {
        let Some((old, new)) = self.update().zip(later.update()) else {
            return Some(later);
        };
        if (self.from, old.to, old.term) != (later.from, new.to, new.term) {
            return Some(later);
        }
        let follows = old.index + old.entries.len() as u64 == new.index;
        match (old.kind(), new.kind(), &mut self.body, &mut later.body) {
            (Some(MsgHeartbeat), ..) => {}
            // An append is answered as a heartbeat is.
            (_, Some(MsgHeartbeat), ..) => return None,
            (.., Body::Raft(old), Body::Raft(new)) if follows => {
                old.entries.append(&mut new.entries);
                new.entries = std::mem::take(&mut old.entries);
                (new.index, new.log_term) = (old.index, old.log_term);
            }
            _ => return Some(later),
        }
        *self = later;
        None
    }

    fn update(&self) -> Option<&RaftMessage> {
        let Body::Raft(message) = &self.body else {
            return None;
        };
        let is_update = matches!(message.kind()?, MsgAppend | MsgHeartbeat);
        (is_update && message.context.is_empty()).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::{self, MessageType};
    use reprise_types::membership::VoterId;
    use reprise_types::{Epoch, NodeId};
    use reprise_wal::Entry;

    use super::*;

    fn message(msg_type: MessageType, term: u64, (index, count): (u64, u64)) -> Message {
        let mut message = RaftMessage::new(eraftpb::Message {
            msg_type,
            term,
            index,
            log_term: index,
            commit: index + count,
            ..Default::default()
        });
        let entry = |index: u64| Entry::sealed(Epoch(term), &index.to_le_bytes());
        message.entries = (index + 1..=index + count).map(entry).collect();
        Message {
            from: VoterId::unknown(NodeId(1)),
            seat: None,
            lone: None,
            growth: None,
            body: Body::Raft(message),
        }
    }

    #[test]
    fn appends_that_follow_each_other_become_one_and_take_the_place_of_heartbeats() {
        let mut held = message(MsgHeartbeat, 9, (0, 0));
        for (kind, range) in [
            (MsgAppend, (4, 2)),
            (MsgHeartbeat, (0, 0)),
            (MsgAppend, (6, 0)),
            (MsgAppend, (6, 3)),
        ] {
            assert!(held.merge(message(kind, 9, range)).is_none());
        }

        let whole = message(MsgAppend, 9, (4, 5));
        assert_eq!(format!("{held:?}"), format!("{whole:?}"));
    }

    #[test]
    fn a_repeat_another_epoch_and_an_answer_to_a_read_stay_apart() {
        for later in [
            message(MsgAppend, 9, (4, 2)),
            message(MsgAppend, 10, (6, 1)),
            message(MessageType::MsgReadIndexResp, 9, (6, 0)),
        ] {
            assert!(message(MsgAppend, 9, (4, 2)).merge(later).is_some());
        }
    }
}
