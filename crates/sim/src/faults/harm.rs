//! Disks that lose what they held. The fault model allows one such copy of a world at a time, until it
//! has caught up.

use reprise_directory as directory;
use reprise_types::{FoundingId, Moment, NodeId, WorldId, probe};

use super::{Blow, Fault};
use crate::cluster::{Ending, Machine};
use crate::disk::Image;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    /// If the fault model has no room for this node, the blow falls on one that is harmed already.
    pub(super) fn harm_disk(&mut self, fault: Fault, node: NodeId, until: Moment) -> Option<Blow> {
        let (stray, harmed) = (self.stray.as_ref(), self.checker.ledger.harmed());
        let mut choices = [node].into_iter().chain(harmed.iter().copied());
        let node = match stray {
            Some(stray) => Some(stray.node).filter(|&it| self.may_harm(it))?,
            None => choices.find(|&it| self.may_harm(it))?,
        };
        if harmed.iter().any(|it| *it != node) {
            probe::reached("sim: two nodes are harmed, in different worlds");
        }
        let ending = *self.dice.pick(&[Ending::Crash, Ending::PowerCut]);
        self.spoil_disk(fault, node, ending, until)
    }

    /// The same, whatever the fault model says.
    pub(super) fn spoil_disk(
        &mut self,
        fault: Fault,
        node: NodeId,
        ending: Ending,
        until: Moment,
    ) -> Option<Blow> {
        let backups = &self.machines[node.0 as usize - 1].backups;
        let backup = self.dice.pick_any(backups).cloned();
        if fault == Fault::RollBack && backup.is_none() {
            return None;
        }
        self.take_down(node, ending, until);
        self.checker.ledger.harm(node);
        for world in self.played_worlds() {
            self.may_have_lost_entries(node, world);
        }

        let Machine { disk, damaged, .. } = self.machine(node);
        let harm = match (fault, backup) {
            (Fault::Damage, _) => match disk.damage() {
                Some((file, harm)) => {
                    damaged.push(file);
                    harm
                }
                None => "nothing is there to damage".into(),
            },
            (Fault::LostLog, _) => {
                disk.lose_files("log-");
                "its log vanishes".into()
            }
            (Fault::LostSnapshots, _) => {
                disk.lose_files("snapshot-");
                "its snapshots vanish".into()
            }
            (Fault::RollBack, Some(backup)) => {
                disk.restore(backup);
                "its disk is put back from an old image".into()
            }
            _ => {
                disk.restore(Image::default());
                "its disk is wiped".into()
            }
        };
        Blow::lasting([node], format!("node {node} stops ({ending:?}) and {harm}"))
    }

    pub(crate) fn hear_of_stranger(&mut self, node: NodeId, peer: &str) {
        let first = FOUNDERS[0];
        let other = match self.name_of(node) == first {
            true => self.settings.node_ids().find(|it| it.to_string() == peer),
            false => (first.to_string() == peer).then_some(node),
        };
        self.storm.strangers_to_first.extend(other);
    }

    /// That of a node's present process.
    pub(super) fn founding_of(&self, node: NodeId) -> Option<FoundingId> {
        self.machines[node.0 as usize - 1]
            .process
            .as_ref()?
            .founding
    }

    /// Harm to the first founder's disk can leave a founding that came to nothing: in an image that has what was never
    /// synced, or on a peer that was slow to write it. That folder is refused, and the operator does as the nodes say,
    /// but only if they are right.
    pub(super) fn discard_a_void_founding(&mut self) {
        let first = FOUNDERS[0];
        let Some(own) = self.founding_of(first) else {
            return;
        };
        let (ledger, mut strangers) = (&self.checker.ledger, self.storm.strangers_to_first.iter());
        let stranger = strangers.find(|&&peer| self.founding_of(peer).is_some_and(|it| it != own));
        let Some(&stranger) = stranger.filter(|_| ledger.is_harmed(first)) else {
            return;
        };
        let is_shared = (FOUNDERS[1..].iter()).any(|&it| self.founding_of(it) == Some(own));
        let is_blank = !ledger.has_ever_held(stranger, WorldId::DIRECTORY);
        let void = if is_shared && is_blank {
            stranger
        } else {
            first
        };
        probe::reached("sim: an operator moves aside a folder of another founding");
        self.storm.strangers_to_first.clear();
        self.harm_regardless(Fault::Wipe, void);
    }

    /// Whether every world in which the node has a stake has no other harmed copy. A world may be
    /// born with one, if a founder's disk was replaced just before and the directory had not heard.
    pub(super) fn may_harm(&self, node: NodeId) -> bool {
        let others = || {
            self.checker
                .ledger
                .harmed()
                .iter()
                .filter(|it| **it != node)
        };
        let is_shared = |world| {
            let is_harmed = |&it: &NodeId| self.has_stake(it, world) && !self.is_mended(it, world);
            let mut stale = self.checker.ledger.stale_founders(world);
            self.has_stake(node, world) && (others().any(is_harmed) || stale.any(|it| it != node))
        };
        !self.is_growing()
            && self.storm.holed.is_empty()
            && !self.is_beside_a_gap(node)
            && !self.checker.worlds().any(|(world, _)| is_shared(world))
    }

    /// A node that once had a seat may be rolled back to then.
    fn has_stake(&self, node: NodeId, world: WorldId) -> bool {
        let (ledger, placement) = (
            &self.checker.ledger,
            directory::placement(self.directory(), world),
        );
        !ledger.is_deleted(world)
            && (ledger.past_voters(world).contains(&node)
                || ledger.members(world).contains(&node)
                || placement.is_some_and(|it| it.goal.contains(&node)))
    }

    /// Notes that a node has caught up, if it was harmed and has.
    pub(crate) fn review_harm(&mut self, node: NodeId) {
        // What a disk has lost is found out at the next start, and must still be excused then.
        let is_yet_to_start = self.is_in_service(node) && self.life(node).is_none();
        if (self.checker.ledger.is_harmed(node) || self.storm.holed.contains(&node))
            && !is_yet_to_start
            && self
                .checker
                .worlds()
                .all(|(world, _)| self.is_mended(node, world))
        {
            self.checker.ledger.heal(node);
            self.storm.holed.remove(&node);
        }
    }

    /// A harmed copy has caught up when it has its seat back, and a state, and the right one, since the
    /// harm may have been to a snapshot. One that is not wanted has when it is dropped, and one that is
    /// gone for good when it has been replaced. A world that was founded on such a machine cannot wait
    /// for that, but a node that never had its log has lost none of it.
    fn is_mended(&self, node: NodeId, world: WorldId) -> bool {
        let ledger = &self.checker.ledger;
        let is_stray = self.stray.as_ref().is_some_and(|it| it.world == world);
        match self.is_in_service(node) {
            true if self.machines[node.0 as usize - 1].is_rotting => false,
            _ if self.has_twin(node) || is_stray && self.is_astray(node, world) => false,
            true if self.has_gap(world) && !ledger.has_ever_held(node, world) => true,
            true if self.is_involved(node, world) => {
                self.position_at(node, world).is_some() && ledger.has_caught_up(node, world)
            }
            true => self.life(node).is_some() && self.leftover(node, world).is_none(),
            false => !ledger.members(world).contains(&node),
        }
    }
}
