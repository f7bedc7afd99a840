//! What crosses between copies on the express path.

use raft::eraftpb::{self, MessageType};
use reprise_types::membership::{Growth, VoterId};
use reprise_types::{Epoch, LogIndex};
use reprise_wal::Entry;
use serde::{Deserialize, Serialize};

use crate::message::{Body, RaftMessage};
use crate::{Group, Message};

/// An append or an acknowledgement between two seated lives. It leaves out what many worlds share, which is the life
/// of the node that sends it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Item {
    /// That of the sender's copy.
    pub(super) incarnation: u32,
    /// The id of the life that it is for.
    pub(super) to: u64,
    pub(super) epoch: Epoch,
    pub(super) growth: Option<Growth>,
    pub(super) commit: LogIndex,
    /// The entry that an append follows, or the last that an acknowledgement covers. It is of `epoch`.
    pub(super) index: LogIndex,
    /// `None` in an acknowledgement. An append may have no entries, and only tell of a commit.
    pub(super) entries: Option<Vec<Entry>>,
}

/// What a copy says of itself in each item, and what an item must agree with to fit its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Heading {
    /// The id of its life.
    pub life: u64,
    pub incarnation: u32,
    pub epoch: Epoch,
    pub growth: Option<Growth>,
}

impl Heading {
    pub(super) fn item(
        self,
        to: VoterId,
        index: LogIndex,
        commit: LogIndex,
        entries: Option<Vec<Entry>>,
    ) -> Item {
        Item {
            incarnation: self.incarnation,
            to: to.id(),
            epoch: self.epoch,
            growth: self.growth,
            commit,
            index,
            entries,
        }
    }
}

impl Group {
    pub(super) fn heading(&self) -> Heading {
        Heading {
            life: self.life.id(),
            incarnation: self.life.incarnation,
            epoch: self.epoch(),
            growth: self.configuration.growth,
        }
    }
}

impl Item {
    /// Those that it carries.
    pub fn entries(&self) -> &[Entry] {
        self.entries.as_deref().unwrap_or_default()
    }

    pub(super) fn sender(&self, node: VoterId) -> VoterId {
        VoterId {
            incarnation: self.incarnation,
            ..node
        }
    }

    /// The message that Raft would have sent in its place. `node` is the life of the sender's node.
    pub fn into_message(self, node: VoterId) -> Message {
        let (msg_type, log_term) = match self.entries {
            Some(_) => (MessageType::MsgAppend, self.epoch.0),
            None => (MessageType::MsgAppendResponse, 0),
        };
        let head = RaftMessage::new(eraftpb::Message {
            msg_type,
            to: self.to,
            term: self.epoch.0,
            log_term,
            index: self.index.0,
            commit: self.commit.0,
            ..Default::default()
        });
        Message {
            from: self.sender(node),
            seat: Some(self.to),
            lone: None,
            growth: self.growth,
            body: Body::Raft(RaftMessage {
                entries: self.entries.unwrap_or_default(),
                ..head
            }),
        }
    }
}
