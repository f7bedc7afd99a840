//! Scenarios in which nodes change their addresses.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;

impl Simulation {
    /// No founder is ever told of another's move, so in the end only the directory has a good address.
    pub(super) fn every_node_changes_its_address(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        for node in self.settings.node_ids() {
            self.readdress(node, self.now() + ms(500));
            self.until_address_is_listed(node)?;
            self.until_settled()?;
            self.until_served(world)?;
        }
        self.finish()
    }

    /// Only the old disk knew of the move, and the later founders still dial the first address.
    pub(super) fn moved_founder_gets_a_new_disk(&mut self) -> Checked {
        let (world, node) = (self.play()?, NodeId(1));
        self.move_founder(node)?;

        self.machine(node).has_forgotten_move = true;
        for fault in [Fault::Wipe, Fault::Stop(Ending::Crash)] {
            self.come_back_from(fault, node, world)?;
        }
        self.finish()
    }

    /// Each was given only the other's first address. They must serve without the third.
    pub(super) fn two_moved_founders_get_new_disks(&mut self) -> Checked {
        let (world, pair) = (self.play()?, [NodeId(1), NodeId(2)]);
        pair.into_iter().try_for_each(|it| self.move_founder(it))?;
        for node in pair {
            self.machine(node).has_forgotten_move = true;
            self.come_back_from(Fault::Wipe, node, world)?;
        }
        self.run_for(ms(3000))?;

        self.inflict(Fault::Stop(Ending::Crash), NodeId(3), NEVER);
        self.run_for(ms(1000))?;
        self.until_served(world)?;
        self.switch_on(NodeId(3))?;
        self.finish()
    }

    fn move_founder(&mut self, node: NodeId) -> Checked {
        self.readdress(node, self.now() + ms(500));
        self.until_address_is_listed(node)?;
        self.until_settled()
    }

    fn come_back_from(&mut self, fault: Fault, node: NodeId, world: WorldId) -> Checked {
        self.inflict(fault, node, self.now() + ms(100));
        self.run_for(ms(500))?;
        self.until("the founder to serve", |it| {
            it.machines[node.0 as usize - 1].serving.contains(&world)
        })?;
        self.until_settled()
    }

    /// A new node moves before it has any of the directory, whose primary then becomes one that it was never told of.
    pub(super) fn joiner_moves_as_the_directory_does(&mut self) -> Checked {
        let (newcomer, joiner) = (NodeId(4), NodeId(5));
        let others = [1, 2, 3, 4].map(NodeId);
        self.play()?;
        self.admit_a_node()?;
        self.run_for(ms(5000))?;
        self.sever(joiner, &others);
        self.admit_a_node()?;
        self.readdress(joiner, self.now() + ms(100));
        self.run_for(ms(1000))?;

        self.drain(NodeId(3))?;
        self.until("the directory to move", |it| {
            it.voters(WorldId::DIRECTORY).contains(&newcomer)
        })?;
        self.until_settled()?;
        // Only the newcomer has the latest entries when the primary goes.
        let primary = self.leading_voter(WorldId::DIRECTORY);
        if primary != newcomer {
            let behind = NodeId(3 - primary.0);
            self.inflict(Fault::Stop(Ending::Crash), behind, self.now() + ms(1200));
            self.give_order(FleetRequest::CreateWorld, "quiet".into());
            self.run_for(ms(1000))?;
            self.inflict(Fault::Stop(Ending::Crash), primary, self.now() + ms(1500));
            self.run_for(ms(2500))?;
        }
        self.mend(joiner, &others);
        self.until_address_is_listed(joiner)?;
        self.finish()
    }

    /// Two voters move while each is cut off from the other's news. The third must tell them where to dial.
    pub(super) fn two_voters_move_unawares(&mut self) -> Checked {
        self.play()?;
        let [_, early, late] = self.cast(WorldId::DIRECTORY);
        self.inflict(Fault::Stop(Ending::Crash), late, NEVER);
        self.inflict(Fault::Stop(Ending::Crash), early, self.now() + ms(100));
        self.machine(early).address = Some("elsewhere".into());
        self.until_address_is_listed(early)?;
        for _ in 0..8 {
            let primary = self.leading_voter(WorldId::DIRECTORY);
            if primary != early {
                self.inflict(Fault::Stop(Ending::Crash), primary, self.now() + ms(300));
                self.run_for(ms(1000))?;
            }
        }

        self.machine(late).address = Some("far away".into());
        self.switch_on(late)?;
        self.until("the two to meet", |it| {
            it.machines[late.0 as usize - 1]
                .reaches
                .contains(&early.to_string())
        })?;
        self.finish()
    }

    fn until_address_is_listed(&mut self, node: NodeId) -> Checked {
        self.until("the new address to be listed", |it| {
            directory::node(it.directory(), node).is_some_and(|row| it.is_at(node, &row.peer))
        })
    }
}
