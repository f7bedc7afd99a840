//! Standing, voting and winning.

use crate::flaw::Flaw;
use crate::forced::floor_in;
use crate::log::{EPOCHS_PER_ERA, Log};
use crate::lone::is_alone;
use crate::names::Host;
use crate::network::Message;
use crate::quorum::Prefer;
use crate::state::{Role, State, Variant};

impl State {
    fn may_stand(&self, host: Host) -> bool {
        let (life, copy) = (self[host].life.life(), self.copy(host));
        let (configuration, committed) =
            (self.configuration(host), copy.committed().configuration());
        let (has_seat, has_applied) = match self.setup.variant {
            Variant::A => (
                configuration.names(life.node),
                committed.at == configuration.at,
            ),
            // A learner may have the only log that can win, and no way to learn that it has a seat.
            Variant::B => (true, true),
        };
        let has_floor = copy.log.starts_with(copy.floor) || floor_in(copy, copy.epoch).index.0 == 0;
        has_seat
            && copy.forced.is_none()
            && !self.has_void_configuration(host)
            && (has_applied || self.has(Flaw::StandBeforeApplying))
            && (has_floor || self.has(Flaw::StandBelowFloor))
            && (!self.has(Flaw::OnlySeatedStand) || configuration.lives().any(|it| it == life))
    }

    /// It first notes which lives there are, and will count no later one.
    pub(crate) fn stand(&mut self, host: Host) -> Option<()> {
        if self.copy(host).role == Role::Primary || !self.may_stand(host) {
            return None;
        }
        self.flush(host);
        let (life, epoch) = (self[host].life, self.next_epoch(host));
        let copy = self.copy_mut(host);
        copy.follow(epoch);
        (copy.role, copy.vote) = (Role::Candidate, Some(life));
        let configuration = self.configuration(host);
        for other in self.copies().iter().filter(|&other| other != host) {
            if configuration.names(self[other].life.name.node()) {
                self.meet(host, other);
            }
        }
        Some(())
    }

    pub(crate) fn consider_vote(&mut self, request: Message) {
        let (last, copy) = (request.log.last(), *self.copy(request.to));
        let is_granted =
            copy.vote.is_none_or(|vote| vote == request.sender) && last >= copy.log.last();
        if is_granted {
            self.copy_mut(request.to).vote = Some(request.sender);
            self.flush(request.to);
            return self.answer(&request, 1);
        }
        self.learn_commit(request.to, request.log.prefix(request.commit));
        if self.is_waiting(&request) {
            self.learn_commit(request.from, copy.committed());
        }
    }

    /// The `raft` crate's `maybe_commit_by_vote`, which a rejected pre-vote sets off as well.
    pub(crate) fn learn_commit(&mut self, host: Host, committed: Log) {
        if self.has(Flaw::NoCommitFromVotes) || self.setup.variant == Variant::B {
            return;
        }
        let copy = self.copy_mut(host);
        let is_news = committed.len() > copy.commit && copy.log.starts_with(committed);
        if is_news && copy.role != Role::Primary {
            if committed.configuration().at != copy.committed().configuration().at {
                copy.follow(copy.epoch);
            }
            copy.commit = committed.len();
        }
    }

    /// A hello says what its sender knows to be committed, and whether it has had `node lost`. The second
    /// may give weight to an old answer, which is safe only because of the first.
    pub(crate) fn hear_hello(&mut self, from: Host, to: Host) {
        let (sender, committed) = (self[from], self.copy(from).committed());
        self.hear_of_growth(to, committed);
        let is_lone = self.setup.hears_of_growths && is_alone(committed.configuration());
        let is_outgrown =
            is_lone && self.copy(to).grown_in >= Some(committed.epoch() / EPOCHS_PER_ERA);
        let raises_floor = !is_outgrown && !self.has(Flaw::HelloRaisesNoFloor);
        let copy = self.copy_mut(to);
        let peer = copy.peers[from as usize].as_mut();
        if let Some(peer) = peer.filter(|it| it.life == sender.life) {
            peer.is_informed = sender.is_informed;
        }
        if raises_floor && committed.last() > copy.floor.last() && !copy.log.starts_with(committed)
        {
            copy.floor_before_lone = is_lone.then(|| copy.floor_before_lone.unwrap_or(copy.floor));
            copy.floor = committed;
            copy.follow(copy.epoch);
        }
    }

    pub(crate) fn win(&mut self, host: Host, prefer: Prefer) -> Option<()> {
        if self.copy(host).role != Role::Candidate || !self.has_votes(host, prefer) {
            return None;
        }
        self.give_up_history(host);
        let copy = self.copy_mut(host);
        let (epoch, log) = (copy.epoch, copy.log);
        (copy.role, copy.barrier) = (Role::Primary, log.len() + 1);
        for peer in copy.peers.iter_mut().flatten() {
            (peer.agreed, peer.met_at, peer.is_informed) = (0, log.len(), false);
        }
        self.append(host, None);

        let history = &mut self.history;
        let bit = 1 << (epoch % 128);
        history.has_two_primaries |= history.epochs_led & bit != 0;
        history.epochs_led |= bit;
        history.has_lost_entry |= epoch > history.committed_in
            && !history.is_void(epoch)
            && !log.starts_with(history.committed);
        Some(())
    }
}
