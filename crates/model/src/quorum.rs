//! Counting votes and acknowledgements, with the product's own rules.

use reprise_replication::rules;
use reprise_types::membership::{Configuration, Seats, VoterId};
use reprise_types::{DiskId, LogIndex, NodeId};

use crate::flaw::Flaw;
use crate::mutants;
use crate::names::{Host, LifeId, MACHINES};
use crate::state::{Peer, Role, State};

/// Which of two machines with one name a candidate or a primary listens to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Prefer {
    Original,
    Twin,
}

impl State {
    /// What `host` has heard, one life to a node, its own first.
    pub(crate) fn heard(&self, host: Host, prefer: Prefer) -> impl Iterator<Item = Peer> + Clone {
        let (machine, copy) = (&self[host], self.copy(host));
        let own = Peer {
            life: machine.life,
            met_at: 0,
            agreed: if copy.role == Role::Primary {
                copy.flushed
            } else {
                1
            },
            is_informed: machine.is_informed,
            order_seen: machine.order_seen,
        };
        let mut peers = copy.peers;
        if let Some(twin) = peers[Host::Twin as usize].take()
            && prefer == Prefer::Twin
        {
            peers[twin.life.name as usize] = Some(twin);
        }
        peers[own.life.name as usize] = None;
        std::iter::once(own).chain(peers.into_iter().flatten())
    }

    /// The best that `count` makes of what `host` has heard, with lost disks and without. Beside a lost
    /// disk, a stand-in counts only if it is informed: it may otherwise be from long before the loss.
    fn best<Count: Ord>(
        &self,
        host: Host,
        prefer: Prefer,
        count: impl Fn(&[DiskId], &dyn Fn(&Peer) -> bool) -> Count,
    ) -> Count {
        if self.has(Flaw::AbsentSeatAgrees) {
            let seats = self.configuration(host).lives();
            return count(&Vec::from_iter(seats.map(|it| it.disk)), &|_| true);
        }
        let without = count(&[], &|_| true);
        let may_count = |peer: &Peer| {
            peer.is_informed
                || !self.is_stand_in(host, peer.life)
                || self.has(Flaw::LossOutlivesReboots)
        };
        // Only in variant B can a node that has no seat be counting.
        let has_seat = self.configuration(host).names(self[host].life.name.node());
        if self.lost[0].is_none()
            || !has_seat
            || !self.heard(host, prefer).take(1).all(|it| may_count(&it))
        {
            return without;
        }
        let disks: Vec<_> = self
            .lost
            .iter()
            .flatten()
            .map(|it| it.life().disk)
            .collect();
        without.max(count(&disks, &may_count))
    }

    /// Whether `life` stands in for its node's seat, in the configuration that `host` goes by.
    pub(crate) fn is_stand_in(&self, host: Host, life: LifeId) -> bool {
        let (configuration, life) = (self.configuration(host), life.life());
        configuration.names(life.node) && configuration.lives().all(|seat| seat != life)
    }

    fn flaw_in_rules(&self) -> Option<Flaw> {
        self.setup.flaw.filter(|flaw| flaw.is_in_rules())
    }

    /// A copy may or may not have heard of an heir, so either count will do.
    pub(crate) fn has_votes(&self, host: Host, prefer: Prefer) -> bool {
        let inherited = self
            .with_heirs(host)
            .filter(|_| self.copy(host).forced.is_none());
        self.has_votes_in(self.configuration(host), host, prefer)
            || inherited.is_some_and(|it| self.has_votes_in(&it, host, prefer))
    }

    fn has_votes_in(&self, configuration: &Configuration, host: Host, prefer: Prefer) -> bool {
        let is_forced = self.copy(host).forced.is_some() && !self.has(Flaw::ForcedByMajority);
        self.best(host, prefer, |lost, may_count| {
            let mut votes = [None; MACHINES];
            for peer in self
                .heard(host, prefer)
                .filter(|it| it.agreed > 0 && may_count(it))
            {
                votes[peer.life.name as usize] = Some(peer.life.life());
            }
            let agrees = |node: NodeId| votes[node.0 as usize - 1];
            match self.flaw_in_rules() {
                _ if is_forced => rules::is_unanimous(configuration, agrees),
                Some(flaw) => mutants::is_quorum(flaw, configuration, lost, agrees),
                None => rules::is_quorum(configuration, lost, agrees),
            }
        })
    }

    /// The last entry that is on enough disks. Stand-ins count only from the barrier on, so that all who
    /// are counted were alive at one moment.
    pub(crate) fn commit_index(&self, host: Host, prefer: Prefer) -> u8 {
        let index_in = |configuration: &Configuration| {
            self.best(host, prefer, |lost, may_count| {
                let counted = self.heard(host, prefer).filter(may_count);
                let held: Vec<_> = counted
                    .map(|it| (it.life.life(), LogIndex(it.agreed.into())))
                    .collect();
                match self.flaw_in_rules() {
                    Some(flaw) => mutants::commit_index(flaw, configuration, lost, &held).0 as u8,
                    None => rules::commit_index(configuration, lost, &held).0 as u8,
                }
            })
        };
        let inherited = self.with_heirs(host).map_or(0, |it| index_in(&it));
        let index = index_in(self.configuration(host)).max(inherited);
        let may_count =
            index >= self.copy(host).barrier || self.has(Flaw::AcknowledgementsFromLaterLives);
        self.seated_commit_index(host)
            .max(if may_count { index } else { 0 })
    }

    /// What the `raft` crate commits by itself, once acknowledgements are lowered to the primary's flush.
    fn seated_commit_index(&self, host: Host) -> u8 {
        let (copy, configuration) = (self.copy(host), self.configuration(host));
        let flushed_by = |seat: VoterId| {
            let peer = copy
                .peers
                .iter()
                .flatten()
                .find(|it| it.life.life() == seat);
            let own = (self[host].life.life() == seat).then_some(copy.flushed);
            own.or(peer.map(|it| it.agreed)).unwrap_or(0)
        };
        let on_majority = |seats: Seats| {
            let holders = |index| seats.lives().filter(|&it| flushed_by(it) >= index).count();
            let indexes = seats.lives().map(flushed_by);
            indexes.filter(|&it| holders(it) >= seats.majority()).max()
        };
        let halves = [configuration.voters, configuration.outgoing];
        halves
            .into_iter()
            .filter_map(on_majority)
            .fold(copy.flushed, u8::min)
    }
}
