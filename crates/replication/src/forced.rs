//! Going on after an operator has accepted a loss.
//!
//! The best log that answers holds one election under a *forced configuration*, which seats copies that
//! answer and exists only in that candidate's memory. It needs every vote, and is for the first epoch of a
//! new [era](rules::era). The winner logs the configuration, and from there on all is as usual.

use std::cmp::Reverse;

use raft::StateRole;
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, NodeId};

use crate::message::{Body, Hello};
use crate::rules::{self, era};
use crate::{Group, Host, Message, Obstacle};

impl Group {
    /// Goes on with the best log among the copies that answer, even if it lacks acknowledged entries. It does
    /// nothing unless that is the [`Obstacle`]. A copy that knows of a better log passes the word on.
    pub fn accept_loss(&mut self, host: &mut impl Host) -> bool {
        if self.obstacle(host) != Some(Obstacle::Incomplete) {
            return false;
        }
        if let Some((node, hello)) = self.better_candidate(self.log().last(), self.life.node, host)
        {
            self.send(node, Body::AcceptLoss(hello.last), host);
            return true;
        }
        let others = self.answers(host).filter_map(|it| self.life_of(it.0));
        let answering = others.chain([self.life]).collect();
        let listed = host.listed_voters(self.configuration.at);
        let forced = rules::forced(&self.configuration, &listed, answering);
        let Some(forced) = forced.filter(|_| !self.is_forced()) else {
            return false;
        };
        reached("replication: a loss is accepted");
        self.recovery.displaced = Some(std::mem::replace(&mut self.configuration, forced));
        self.campaign();
        true
    }

    /// What each copy within reach last said.
    fn answers(&self, host: &impl Host) -> impl Iterator<Item = (NodeId, &Hello)> {
        let present = self.peers.keys().filter(|&&node| host.is_up(node));
        present.filter_map(|&node| Some((node, self.hello_from(node)?)))
    }

    /// The best log within reach, a learner's or a voter's. Of equal logs it is the lowest node's.
    pub(crate) fn best_answer(&self, host: &impl Host) -> Option<(NodeId, &Hello)> {
        (self.answers(host)).max_by_key(|&(node, hello)| (hello.last, Reverse(node)))
    }

    /// That copy, if it should stand in place of `node`, whose log ends at `last`. Ties are broken because
    /// a rival that lost would stand again in a later era, and so make the winner's configuration void. A
    /// copy that would not stand wins no tie.
    pub(crate) fn better_candidate(
        &self,
        last: EntryId,
        node: NodeId,
        host: &impl Host,
    ) -> Option<(NodeId, &Hello)> {
        let may_stand = |hello: &Hello| {
            !matches!(
                hello.obstacle,
                Some(Obstacle::Absent(_) | Obstacle::Unreachable)
            )
        };
        let rivals = self
            .answers(host)
            .filter(|it| it.1.last > last || may_stand(it.1));
        let best = rivals.max_by_key(|&(node, hello)| (hello.last, Reverse(node)));
        best.filter(|&(best, hello)| (hello.last, Reverse(best)) > (last, Reverse(node)))
    }

    /// Whether the configuration is a forced one. This copy may then be alone in having the best log.
    pub fn is_forced(&self) -> bool {
        self.recovery.displaced.is_some()
    }

    /// Whether this very life has the only seat.
    pub(crate) fn needs_no_vote(&self) -> bool {
        self.configuration.lives().all(|it| it == self.life)
    }

    /// Dates a forced configuration after all that any copy is known to have. Its epoch is the one to stand
    /// for, though this copy enters it only once every seat has granted a pre-vote.
    pub(crate) fn choose_era(&mut self) {
        let epochs = self.recovery.hellos.values().map(|(_, hello)| hello.epoch);
        let first = rules::next_era(epochs.fold(self.epoch(), Ord::max));
        // Any other seat knows a forced election by its epoch, and has one vote in it.
        self.configuration.at = EntryId {
            epoch: match self.needs_no_vote() {
                true => rules::lone_epoch(first, self.life),
                false => first,
            },
            index: self.last_index(),
        };
    }

    /// The operator's word lasts only while this copy stands or leads, and could win.
    pub(crate) fn review_forcing(&mut self, host: &impl Host) {
        if self.is_forced() && self.raft.raft.state != StateRole::Follower {
            let rival = self.better_candidate(self.log().last(), self.life.node, host);
            if rival.is_some() || !self.could_lead(host) {
                self.disbelieve();
            }
        }
        if self.raft.raft.state == StateRole::Follower {
            self.stop_forcing();
        }
    }

    pub(crate) fn stop_forcing(&mut self) {
        if let Some(configuration) = self.recovery.displaced.take() {
            self.count_own_word();
            self.configuration = configuration;
            self.track_copies();
        }
    }

    /// The latest era whose history is known to include all that this copy has committed.
    pub fn followed_era(&self) -> u64 {
        self.recovery.followed_era.max(era(self.log().last().epoch))
    }

    /// Whether this log has all that a node has said is committed. Even the best may not, if the node is a lone
    /// voter that was put back and went on. It is then told of no seat, and so starts again.
    pub(crate) fn has_all_of(&self, node: NodeId) -> bool {
        let was_alone = (self.recovery.displaced).is_some_and(|it| it.nodes().eq([node]));
        self.hello_from(node).is_none_or(|it| match was_alone {
            // All that it has flushed is committed, and what this log has trimmed may have been other entries.
            true => self.log().contains(it.last),
            false => self.log().reaches(it.commit),
        })
    }

    /// Whether a message shows that an era has had a primary which may lack entries that this copy has
    /// committed. A life that has a seat in that era either voted for its first primary or has caught up since.
    pub(crate) fn is_left_behind_by(&mut self, message: &Message) -> bool {
        let followed = self.followed_era();
        let Some(epoch) = message.led_epoch().filter(|&epoch| era(epoch) > followed) else {
            return false;
        };
        let is_safe = message.seat == Some(self.life.id()) || self.commit() == LogIndex(0);
        if is_safe {
            self.recovery.followed_era = era(epoch);
        }
        !is_safe
    }
}
