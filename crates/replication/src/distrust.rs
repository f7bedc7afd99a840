//! Letting a copy follow the log without taking its word for anything.

use raft::eraftpb::MessageType;
use reprise_types::NodeId;
use reprise_types::membership::EntryId;

use crate::message::{Body, Hello, Lone};
use crate::{Group, Message};

impl Group {
    /// What may be heeded of a message from a node that has no seat and may lie. It can ask for the log and
    /// for the commit index. It cannot speak under another's id, begin an epoch, or say what is committed.
    pub fn screen(&self, node: NodeId, message: Message) -> Option<Message> {
        use MessageType::{MsgAppendResponse, MsgHeartbeatResponse, MsgReadIndex};

        let Message {
            from,
            lone,
            growth,
            body,
            ..
        } = message;
        let is_its_own = from.node == node
            && !self.configuration.names(node)
            && self.find(from.id()).is_none_or(|it| it.node == node);
        // It has that epoch from a founder that was put back, and would never take the log in an earlier one.
        let may_have_strayed =
            matches!(lone, Some(Lone::Learner(..))) || growth.is_none() && self.growth().is_some();
        let lone = match &body {
            Body::Hello(it) if may_have_strayed && it.epoch > self.epoch() && self.is_primary() => {
                Some(Lone::Ahead(it.epoch))
            }
            _ => lone,
        };
        let body = match body {
            Body::Raft(it) if it.term <= self.epoch().0 => match it.kind()? {
                MsgAppendResponse | MsgHeartbeatResponse | MsgReadIndex => Body::Raft(it),
                _ => return None,
            },
            Body::Hello(hello) => Body::Hello(Hello {
                primary: hello.primary,
                commit: EntryId::default(),
                epoch: hello.epoch.min(self.epoch()),
                last: EntryId::default(),
                obstacle: None,
                is_barred: false,
                declared_lost: Vec::new(),
            }),
            _ => return None,
        };
        is_its_own.then_some(Message {
            from,
            seat: None,
            // This can only have it told to start again.
            lone,
            growth: None,
            body,
        })
    }
}

impl Message {
    /// For one from a node that is trusted in this world alone. Its word for a second history is not taken.
    pub fn disown_growth(&mut self) {
        self.growth = None;
    }
}
