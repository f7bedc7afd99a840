//! A new group's first election, which takes one flush and one message.
//!
//! All founders know who stands first, and what it will ask: a vote for epoch 1, with an empty log. So each of the
//! others answers before it is asked, and there is no pre-vote, since there can be no earlier primary to disturb.
//! These are Raft's own votes, and if they elect no one an ordinary election follows.

use raft::eraftpb::{self, MessageType};
use raft::{CAMPAIGN_ELECTION, INVALID_ID, ProgressState};
use reprise_types::membership::{EntryId, LEAST_SEATS, Seats, VoterId};
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex};

use crate::{Group, Host};

/// The founder that stands first. `rotation` is as in [`Settings`](crate::Settings).
pub fn first_candidate(founders: &Seats, rotation: u64) -> Option<VoterId> {
    let count = founders.len() as u64;
    let place = (count - rotation.checked_rem(count)?) % count;
    founders.lives().nth(place as usize)
}

impl Group {
    /// Stands, or votes for the founder that does. Call it as the copy is made. `is_willing` says whether it would
    /// make a good primary.
    ///
    /// Only the very lives that have the seats take part, since a stand-in's vote counts only if it was asked for.
    pub fn found(&mut self, is_willing: bool, host: &mut impl Host) {
        let founders = self.configuration.voters;
        let is_new = self.epoch() == Epoch(0)
            && self.last_index() == LogIndex(0)
            && self.floor() == EntryId::default();
        let takes_part = is_new && founders.len() >= LEAST_SEATS && self.is_seated();
        let first = first_candidate(&founders, self.settings.rotation).filter(|_| takes_part);
        match first {
            Some(first) if first == self.life && is_willing && self.could_lead(host) => {
                self.raft.raft.campaign(CAMPAIGN_ELECTION);
            }
            Some(first) if first != self.life && host.is_willing_to_lead(first.node) => {
                reached("replication: a founder votes before it is asked");
                self.step(eraftpb::Message {
                    msg_type: MessageType::MsgRequestVote,
                    from: first.id(),
                    to: self.life.id(),
                    term: 1,
                    ..Default::default()
                });
            }
            _ => {}
        }
    }

    /// Whether it has cast its vote in the first election, and has yet to hear how that went.
    pub(crate) fn awaits_first_election(&self) -> bool {
        self.epoch() == Epoch(1)
            && self.last_index() == LogIndex(0)
            && self.raft.raft.vote != INVALID_ID
    }

    /// Raft would wait to hear where each log ends, but the first primary knows that all are empty.
    pub(crate) fn stream_to_founders(&mut self) {
        if self.epoch() != Epoch(1) || self.commit > LogIndex(0) {
            return;
        }
        let (configuration, last) = (self.configuration, self.last_index().0);
        for life in configuration.lives().filter(|&it| it != self.life) {
            let (raft, id) = (&mut self.raft.raft, life.id());
            let is_waiting =
                |it: &raft::Progress| it.state == ProgressState::Probe && it.next_idx == 1;
            if self.peers.get(&life.node) == Some(&life)
                && raft.prs().get(id).is_some_and(is_waiting)
            {
                // All go in one message, and so in one flush.
                (raft.msgs).retain(|it| (it.to, it.msg_type) != (id, MessageType::MsgAppend));
                raft.mut_prs()
                    .get_mut(id)
                    .expect("it was just seen")
                    .become_replicate();
                let mut sent = None;
                while sent.replace(raft.msgs.len()) != Some(raft.msgs.len())
                    && raft.prs().get(id).is_some_and(|it| it.next_idx <= last)
                {
                    raft.send_append(id);
                }
            }
        }
    }
}
