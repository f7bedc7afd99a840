//! Keeping a primary without a heartbeat for each world.
//!
//! A copy believes in its primary for as long as the link to that node is up, the same process is
//! at the other end, and it has not said that it is leaderless. While it believes, it ignores
//! candidates. Once it does not, it campaigns, and says that it is leaderless, until it hears of a
//! primary. None of this bears on safety, which is Raft's.

use std::time::Duration;

use raft::INVALID_ID;
use raft::eraftpb::{self, MessageType};
use reprise_types::probe::reached;
use reprise_types::{Epoch, Moment, NodeId};

use super::Group;
use crate::limits::MAX_RETRY_WAIT;
use crate::replicator::message::Message;
use crate::replicator::turn::Turn;

/// How many retries longer a copy that would rather not lead waits for another to stand. It must
/// stand in the end, since its log may be the only one that can win.
const RELUCTANCE: u32 = 10;

#[derive(Default)]
pub(super) struct Election {
    /// When to campaign next. `None` while there is a primary.
    campaign_at: Option<Moment>,
    /// When to say that there is no primary, while a flush keeps putting the campaign off.
    notice_at: Option<Moment>,
    /// The epoch at the last turn, and how many have passed since one had a primary.
    epoch: Epoch,
    failures: u32,
    is_reluctant: bool,
    /// Whether the last primary that this copy knew of was itself.
    has_led: bool,
}

impl Group {
    pub(in crate::replicator) fn keep_a_primary(&mut self, is_willing: bool, turn: &mut Turn<'_>) {
        if std::mem::replace(&mut self.election.is_reluctant, !is_willing)
            && is_willing
            && self.election.failures == 0
        {
            // Its turn was put off for a reason that has passed, as when a new copy gets its state.
            self.election.campaign_at = None;
        }

        let peers = &turn.host.peers;
        let is_lost = match self.primary() {
            Some(_) if self.is_primary() => !turn.reaches_quorum(),
            primary => primary.is_some_and(|primary| !peers.is_up(primary)),
        };
        if is_lost {
            reached("node: the primary is out of reach");
            self.disbelieve();
        }

        if self.primary().is_none() {
            self.seek_primary(turn);
        }
        if let Some(primary) = self.primary() {
            self.make_way_for(primary, turn);
            self.election.campaign_at = None;
            self.election.notice_at = None;
            self.election.failures = 0;
        }
        if self.is_primary() && !is_willing {
            self.request_failover(None, turn);
        }
        self.election.epoch = self.epoch();
    }

    /// A voter that cannot hear the new primary would go on believing in this one, and its players
    /// would see nothing more until one of them made a call.
    fn make_way_for(&mut self, primary: NodeId, turn: &mut Turn<'_>) {
        let is_primary = self.is_primary();
        if std::mem::replace(&mut self.election.has_led, is_primary) && !is_primary {
            for voter in turn.other_voters().filter(|&it| it != primary) {
                turn.send(voter, Message::Leaderless);
            }
        }
    }

    fn seek_primary(&mut self, turn: &mut Turn<'_>) {
        // A vote needs a flush at each end, which may take any time. So the wait starts again at
        // each new epoch and after our own flush, and grows while epochs pass without a winner.
        let is_new_epoch = self.election.epoch != self.epoch() && self.election.epoch != Epoch(0);
        self.election.failures += u32::from(is_new_epoch);
        if is_new_epoch || self.election.campaign_at.is_some() && self.awaits_flush() {
            self.election.campaign_at = Some(turn.now() + self.patience(turn));
        }

        self.give_notice(turn);

        let first = turn.now() + self.head_start(turn);
        let campaign_at = *self.election.campaign_at.get_or_insert(first);
        if !turn.has_come(campaign_at) {
            return;
        }

        say_leaderless(turn);
        if self.node.raft.promotable() && turn.reaches_quorum() {
            self.node.campaign().expect("any voter may campaign");
        }
        let patience = self.patience(turn);
        self.election.campaign_at = Some(turn.wake_after(patience));
    }

    /// A copy whose flush never ends never campaigns, yet a peer may still take it for the primary.
    fn give_notice(&mut self, turn: &mut Turn<'_>) {
        if !self.awaits_flush() {
            self.election.notice_at = None;
            return;
        }
        let wait = turn.tuning().peer_timeout;
        if turn.has_come(*self.election.notice_at.get_or_insert(turn.now() + wait)) {
            say_leaderless(turn);
            self.election.notice_at = Some(turn.wake_after(MAX_RETRY_WAIT));
        }
    }

    /// How long to leave the first try to others. The voters take turns by world, which spreads the
    /// primaries and avoids most split votes.
    fn head_start(&self, turn: &Turn<'_>) -> Duration {
        let config = turn.config();
        let voters: Vec<_> = (turn.roster.voters())
            .filter(|&it| turn.host.peers.is_up(it))
            .collect();
        let place = voters.iter().position(|&voter| voter == config.node);
        let rank = place.map_or(0, |place| {
            (place as u64 + turn.world.0) % voters.len() as u64
        });
        config.tuning.peer_retry * rank as u32 / 4 + self.reluctance(turn)
    }

    fn patience(&self, turn: &mut Turn<'_>) -> Duration {
        let wait = turn.tuning().peer_retry * (1 << self.election.failures.min(8));
        turn.jitter(wait.min(MAX_RETRY_WAIT)) + self.reluctance(turn)
    }

    fn reluctance(&self, turn: &Turn<'_>) -> Duration {
        turn.tuning().peer_retry * RELUCTANCE * u32::from(self.election.is_reluctant)
    }

    pub(super) fn disbelieve(&mut self) {
        self.node
            .raft
            .become_follower(self.node.raft.term, INVALID_ID);
    }

    pub(super) fn on_leaderless(&mut self, from: NodeId) {
        if self.is_primary() {
            self.sparing_learners(Some(from), |group| group.node.ping());
        } else if self.primary() == Some(from) {
            reached("node: the primary has resigned");
            self.disbelieve();
        }
    }

    /// Whether a message about an election should reach Raft.
    pub(super) fn heeds(&self, message: &eraftpb::Message) -> bool {
        match message.msg_type {
            MessageType::MsgRequestPreVote => self.primary().is_none(),
            MessageType::MsgTimeoutNow => !self.election.is_reluctant,
            _ => true,
        }
    }
}

fn say_leaderless(turn: &mut Turn<'_>) {
    for voter in turn.other_voters() {
        turn.send(voter, Message::Leaderless);
    }
}
