//! Requests. One is delivered as it is sent, or delayed for any time, or lost by never being sent. Answers
//! are [recorded](crate::state::Peer) by the asker and counted later, or never.

use reprise_replication::rules;

use crate::flaw::Flaw;
use crate::forced::floor_in;
use crate::log::Log;
use crate::names::{Host, LifeId};
use crate::state::{Peer, Role, State};

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Message {
    pub(crate) from: Host,
    pub(crate) sender: LifeId,
    pub(crate) to: Host,
    pub(crate) addressee: LifeId,
    pub(crate) epoch: u8,
    /// A candidate's log, or as much of a primary's as the addressee is to have. The search for the last
    /// entry that two logs share is left to Raft.
    pub(crate) log: Log,
    pub(crate) commit: u8,
    /// All that the sender has committed. The addressee learns only its growth, and whether it has one seat.
    pub(crate) known: Log,
    pub(crate) kind: Kind,
    /// Whether the sender knows the addressee to have a seat. A forced one counts once it has been won.
    pub(crate) is_to_seat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) enum Kind {
    RequestVote,
    Append,
}

impl State {
    /// What a candidate or a primary has to say to `to`, keeping back the last `withheld` entries.
    pub(crate) fn request(&mut self, from: Host, to: Host, withheld: u8) -> Option<Message> {
        let addressee = self[to].life;
        let to_node = addressee.name.node();
        let is_voter = self.configuration(from).names(to_node);
        let kind = match self.copy(from).role {
            _ if addressee.name == self[from].life.name => return None,
            Role::Candidate if is_voter => Kind::RequestVote,
            Role::Candidate | Role::Follower => return None,
            Role::Primary => Kind::Append,
        };
        if kind == Kind::Append || self.has(Flaw::VotesFromLaterLives) {
            self.meet(from, to);
        }
        let copy = self.copy(from);
        copy.peers[to as usize].filter(|it| it.life == addressee)?;
        let has_base = self.copy(to).log.starts_with(copy.log.prefix(copy.trimmed));
        let len = match kind {
            Kind::Append if !has_base => 0,
            _ => copy
                .log
                .len()
                .checked_sub(withheld)
                .filter(|&it| it >= copy.trimmed)?,
        };
        // A copy's hello has told it what that one has committed.
        let has_all = (self[to].copy).is_none_or(|it| copy.log.starts_with(it.committed()));
        Some(Message {
            from,
            sender: self[from].life,
            to,
            addressee,
            epoch: copy.epoch,
            log: copy.log.prefix(len),
            commit: copy.commit.min(len),
            known: copy.committed(),
            kind,
            is_to_seat: self.configuration(from).voters.of(to_node) == Some(addressee.life())
                && (kind == Kind::Append && has_all || copy.forced.is_none()),
        })
    }

    /// `host` hears which life is running on `other`.
    pub(crate) fn meet(&mut self, host: Host, other: Host) {
        let life = self[other].life;
        let is_stand_in = self.is_stand_in(host, life);
        let copy = self.copy_mut(host);
        let met_at = if copy.role == Role::Primary {
            copy.log.len()
        } else {
            0
        };
        match &mut copy.peers[other as usize] {
            Some(peer) if peer.life == life => return,
            slot => {
                *slot = Some(Peer {
                    life,
                    met_at,
                    ..Peer::default()
                })
            }
        }
        if is_stand_in && copy.role == Role::Primary {
            copy.barrier = met_at + 1;
            self.append(host, None);
        }
    }

    pub(crate) fn send(&mut self, from: Host, to: Host, withheld: u8) -> Option<()> {
        let message = self.request(from, to, withheld)?;
        self.deliver(message)
    }

    pub(crate) fn deliver(&mut self, message: Message) -> Option<()> {
        let heeds_floor = message.kind == Kind::RequestVote && !self.has(Flaw::VoteBelowFloor);
        let machine = &self[message.to];
        if machine.copy.is_none() || machine.life != message.addressee {
            return None;
        }
        if self.refuses(&message) || self.leave_behind(&message) {
            return Some(());
        }
        self.hear_of_growth(message.to, message.known);
        let copy = self.copy_mut(message.to);
        if heeds_floor && !rules::may_vote_for(message.log.last(), floor_in(copy, message.epoch)) {
            return None;
        }
        let epoch = copy.epoch;
        if message.epoch < epoch {
            return self
                .is_waiting(&message)
                .then(|| self.copy_mut(message.from).follow(epoch));
        }
        if message.epoch > epoch || message.kind != Kind::RequestVote {
            copy.follow(message.epoch);
        }
        match message.kind {
            Kind::RequestVote => self.consider_vote(message),
            Kind::Append => self.accept_entries(message),
        }
        Some(())
    }

    /// Whether the sender of a request still wants its answer.
    pub(crate) fn is_waiting(&self, message: &Message) -> bool {
        let role = match message.kind {
            Kind::RequestVote => Role::Candidate,
            Kind::Append => Role::Primary,
        };
        let machine = &self[message.from];
        machine.life == message.sender
            && machine
                .copy
                .is_some_and(|it| (it.role, it.epoch) == (role, message.epoch))
    }

    /// Records an answer, if it is from a life that the asker has met.
    pub(crate) fn answer(&mut self, message: &Message, agreed: u8) {
        if !self.is_waiting(message) {
            return;
        }
        let machine = self[message.to];
        if let Some(peer) = &mut self.copy_mut(message.from).peers[message.to as usize]
            && peer.life == machine.life
        {
            peer.agreed = peer.agreed.max(agreed);
            (peer.is_informed, peer.order_seen) = (machine.is_informed, machine.order_seen);
        }
    }
}
