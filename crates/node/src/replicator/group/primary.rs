//! What only the primary does: count acknowledgements, look after replicas, and hand over.
//!
//! Left alone, Raft would commit an entry that two replicas hold before the primary's own flush,
//! against promise 1. So it never sees an acknowledgement for more than the primary has flushed:
//! the rest is held back here until the flush catches up. The commit index is then right wherever
//! it appears, and none of its many ways out needs a guard.

use std::collections::BTreeMap;

use raft::Progress;
use raft::eraftpb::{self, MessageType};
use rand::seq::IndexedRandom;
use reprise_types::probe::{planted, reached};
use reprise_types::{Epoch, Moment, NodeId};

use super::{Group, translate};
use crate::replicator::message::Message;
use crate::replicator::turn::Turn;

/// What the primary knows in one epoch.
#[derive(Default)]
pub(super) struct Reign {
    epoch: Epoch,
    /// How far each replica has really flushed.
    acknowledged: BTreeMap<NodeId, u64>,
    /// Set while some replica within reach has not caught up.
    heartbeat_at: Option<Moment>,
    succession: Option<Succession>,
    /// After a hand-over that failed, when the next may begin.
    next_succession_at: Moment,
}

struct Succession {
    heir: NodeId,
    is_told: bool,
    give_up_at: Moment,
}

impl Group {
    fn reign(&mut self) -> &mut Reign {
        let epoch = self.epoch();
        if self.reign.epoch != epoch {
            self.reign = Reign {
                epoch,
                ..Reign::default()
            };
        }
        &mut self.reign
    }

    /// Whether a proposal now would be logged. None is during a hand-over, so the heir can catch up.
    pub(in crate::replicator) fn takes_entries(&mut self) -> bool {
        self.is_primary() && self.reign().succession.is_none()
    }

    /// Lowers an acknowledgement to what the primary has flushed, and remembers the truth.
    pub(super) fn hold_back(&mut self, ack: &mut eraftpb::Message) {
        if ack.reject || !self.is_primary() || ack.term != self.epoch().0 {
            return;
        }
        let acknowledged = self
            .reign()
            .acknowledged
            .entry(NodeId(ack.from))
            .or_default();
        *acknowledged = ack.index.max(*acknowledged);

        if !planted("answer-before-primary-flush") && !planted("send-unclamped-commit") {
            ack.index = ack.index.min(self.node.raft.raft_log.persisted);
        }
    }

    /// A peer's process is a new one, which may remember nothing.
    pub(in crate::replicator) fn forget(&mut self, peer: NodeId) {
        if self.primary() == Some(peer) {
            self.disbelieve();
        }
        if self.is_primary() && !planted("trust-old-acknowledgements") {
            self.forget_acknowledgements(peer);
            let fresh = Progress::new(self.last_index().0 + 1, self.node.raft.max_inflight);
            if let Some(progress) = self.node.raft.mut_prs().get_mut(peer.0) {
                *progress = fresh;
            }
        }
    }

    /// Also drops what was about to be sent on the strength of them.
    pub(super) fn forget_acknowledgements(&mut self, peer: NodeId) {
        self.reign().acknowledged.remove(&peer);
        self.node.raft.msgs.retain(|message| message.to != peer.0);
    }

    pub(super) fn lead(&mut self, turn: &mut Turn<'_>) {
        if self.is_primary() {
            self.pace_learners(turn);
            self.count_held_acknowledgements();
            self.send_heartbeats(turn);
            self.hand_over(turn);
        }
    }

    fn count_held_acknowledgements(&mut self) {
        let (term, flushed) = (self.epoch().0, self.node.raft.raft_log.persisted);
        let acknowledged = std::mem::take(&mut self.reign().acknowledged);
        for (&peer, &index) in &acknowledged {
            let index = index.min(flushed);
            if self
                .node
                .raft
                .prs()
                .get(peer.0)
                .is_some_and(|it| it.matched < index)
            {
                let msg_type = MessageType::MsgAppendResponse;
                let from = peer.0;
                self.step(eraftpb::Message {
                    msg_type,
                    from,
                    term,
                    index,
                    ..Default::default()
                });
            }
        }
        self.reign.acknowledged = acknowledged;
    }

    /// Heartbeats only make up for lost messages, so they stop when every replica has caught up.
    fn send_heartbeats(&mut self, turn: &mut Turn<'_>) {
        let raft = &self.node.raft;
        let (last, commit) = (raft.raft_log.last_index(), raft.raft_log.committed);
        let is_anyone_behind = raft.prs().iter().any(|(&id, progress)| {
            let is_behind = progress.matched < last || progress.committed_index < commit;
            id != raft.id && is_behind && turn.host.peers.is_up(NodeId(id))
        });

        let retry = turn.tuning().peer_retry;
        let due = self.reign().heartbeat_at.unwrap_or(turn.now() + retry);
        self.reign.heartbeat_at = if !is_anyone_behind {
            None
        } else if turn.has_come(due) {
            self.node.ping();
            self.tell_stragglers(turn);
            Some(turn.wake_after(retry))
        } else {
            Some(due)
        };
    }

    /// Raft has nothing to send to a replica whose next entry has been trimmed.
    fn tell_stragglers(&self, turn: &mut Turn<'_>) {
        let (epoch, base) = (self.epoch(), self.entries().base());
        for (&id, progress) in self.node.raft.prs().iter() {
            if id != self.node.raft.id && progress.next_idx <= base.index.0 {
                turn.send(NodeId(id), Message::Behind { epoch, base });
            }
        }
    }

    /// Starts to hand over, to `heir` or to any voter, or asks the primary to.
    pub(in crate::replicator) fn request_failover(
        &mut self,
        heir: Option<NodeId>,
        turn: &mut Turn<'_>,
    ) {
        if !self.is_primary() {
            return self
                .primary()
                .into_iter()
                .for_each(|it| turn.send(it, Message::Failover(heir)));
        }
        if self.reign().succession.is_some() || !turn.has_come(self.reign.next_succession_at) {
            return;
        }
        match self.choose_heir(heir, turn) {
            Some(heir) => {
                let give_up_at = turn.wake_after(turn.tuning().peer_timeout);
                self.reign.succession = Some(Succession {
                    heir,
                    is_told: false,
                    give_up_at,
                });
            }
            None => self.reign.next_succession_at = turn.wake_after(turn.tuning().peer_retry),
        }
    }

    /// One of the willing voters that have everything committed. It is drawn at random so that one
    /// which keeps declining is not asked for ever.
    fn choose_heir(&self, wanted: Option<NodeId>, turn: &mut Turn<'_>) -> Option<NodeId> {
        let commit = self.node.raft.raft_log.committed;
        let is_fit = |voter: &NodeId| {
            let has_caught_up = self
                .reign
                .acknowledged
                .get(voter)
                .is_some_and(|&it| it >= commit);
            has_caught_up
                && wanted.is_none_or(|it| it == *voter)
                && turn.host.peers.is_willing_to_lead(*voter)
        };
        let heirs: Vec<_> = turn.other_voters().filter(is_fit).collect();
        heirs.choose(&mut turn.host.random).copied()
    }

    /// While acknowledgements are held back, Raft sends only a message for each heartbeat, so an heir
    /// may never catch up. Two sound voters need nothing of ours: what is committed is with one of them.
    fn resign_if_stalled(&mut self, turn: &mut Turn<'_>) {
        let are_sound = turn
            .other_voters()
            .all(|it| turn.host.peers.is_willing_to_lead(it));
        if turn.host.writes.is_stalled() && are_sound {
            reached("node: a stalled primary resigns");
            self.disbelieve();
            turn.again();
        }
    }

    /// Raft's own transfer waits for an acknowledgement that a stalled primary holds back for ever.
    fn hand_over(&mut self, turn: &mut Turn<'_>) {
        let (term, last) = (self.epoch().0, self.last_index().0);
        let reign = self.reign();
        let Some(succession) = &mut reign.succession else {
            return;
        };

        if turn.has_come(succession.give_up_at) {
            reached("node: a hand-over is given up");
            reign.succession = None;
            reign.next_succession_at = turn.wake_after(turn.tuning().peer_timeout);
            self.resign_if_stalled(turn);
        } else if !succession.is_told && reign.acknowledged.get(&succession.heir) == Some(&last) {
            reached("node: the primary hands over");
            succession.is_told = true;
            let (msg_type, to) = (MessageType::MsgTimeoutNow, succession.heir.0);
            translate::send(
                eraftpb::Message {
                    msg_type,
                    to,
                    term,
                    ..Default::default()
                },
                turn,
            );
        }
    }
}
