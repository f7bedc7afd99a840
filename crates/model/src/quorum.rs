//! Counting votes and acknowledgements, with the product's own rules.

use reprise_replication::rules::{self, Losses};
use reprise_types::membership::Life;
use reprise_types::{LogIndex, NodeId};

use crate::flaw::Flaw;
use crate::mutants;
use crate::names::{Host, MACHINES};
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
        count: impl Fn(Losses<'_>, &dyn Fn(&Peer) -> bool) -> Count,
    ) -> Count {
        let mut losses = Losses {
            disks: &[],
            is_accepted: self.is_loss_accepted,
        };
        let without = count(losses, &|_| true);
        let configuration = self.configuration(host);
        let may_count = |peer: &Peer| {
            let life = peer.life.life();
            let is_stand_in = configuration.names(life.node) && !self.is_seated(host, life);
            !is_stand_in || peer.is_informed || self.has(Flaw::LossOutlivesReboots)
        };
        if self.lost[0].is_none() || !self.heard(host, prefer).take(1).all(|it| may_count(&it)) {
            return without;
        }
        let disks: Vec<_> = self
            .lost
            .iter()
            .flatten()
            .map(|it| it.life().disk)
            .collect();
        losses.disks = &disks;
        without.max(count(losses, &may_count))
    }

    fn is_seated(&self, host: Host, life: Life) -> bool {
        self.configuration(host).lives().any(|seat| seat == life)
    }

    fn flaw_in_rules(&self) -> Option<Flaw> {
        self.setup.flaw.filter(|flaw| flaw.is_in_rules())
    }

    pub(crate) fn has_votes(&self, host: Host, prefer: Prefer) -> bool {
        let configuration = self.configuration(host);
        self.best(host, prefer, |losses, may_count| {
            let mut votes = [None; MACHINES];
            for peer in self
                .heard(host, prefer)
                .filter(|it| it.agreed > 0 && may_count(it))
            {
                votes[peer.life.name as usize] = Some(peer.life.life());
            }
            let agrees = |node: NodeId| votes[node.0 as usize - 1];
            match self.flaw_in_rules() {
                Some(flaw) => mutants::is_quorum(flaw, configuration, losses, agrees),
                None => rules::is_quorum(configuration, losses, agrees),
            }
        })
    }

    /// The last entry that is on enough disks. A life with no seat counts only for entries that were
    /// appended after the primary met it, so that all who are counted were alive at one moment.
    pub(crate) fn commit_index(&self, host: Host, prefer: Prefer) -> u8 {
        let configuration = self.configuration(host);
        let met_at = |peer: &Peer| {
            let is_exempt = self.has(Flaw::AcknowledgementsFromLaterLives)
                || self.is_seated(host, peer.life.life());
            if is_exempt { 0 } else { peer.met_at }
        };
        let peers = self.heard(host, prefer);
        self.best(host, prefer, |losses, may_count| {
            let counting_from = |start: u8| {
                let counted = peers
                    .clone()
                    .filter(|it| may_count(it) && met_at(it) <= start);
                let held: Vec<_> = counted
                    .map(|it| (it.life.life(), LogIndex(it.agreed.into())))
                    .collect();
                let index = match self.flaw_in_rules() {
                    Some(flaw) => mutants::commit_index(flaw, configuration, losses, &held),
                    None => rules::commit_index(configuration, losses, &held),
                };
                Some(index.0 as u8).filter(|&index| index > start)
            };
            let later = peers.clone().map(|it| met_at(&it)).filter(|&it| it > 0);
            later
                .chain([0])
                .filter_map(counting_from)
                .max()
                .unwrap_or(0)
        })
    }
}
