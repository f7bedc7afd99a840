//! Scenarios in which every disk is sound, and the world must not stay down.

use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};
use reprise_world::directory;

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A bit flips in one node's directory, so that it lists the world no more. Then the nodes reboot in
    /// turn. No copy may be dropped.
    pub(super) fn flipped_directory(&mut self) -> Checked {
        let world = self.play()?;
        let [a, b, c] = self.cast(world);
        self.flip_until(a, |tables| directory::world(tables, world).is_none());
        for node in [b, b, c, a] {
            self.reboot(node, ms(500));
            self.run_for(ms(3000))?;
        }
        self.finish()
    }

    /// A fleet loses power, and one of the directory's voters never returns. One command cures every world.
    pub(super) fn blackout_and_a_lost_machine(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        for number in 1..=8 {
            self.give_order(FleetRequest::CreateWorld, format!("quiet-{number}"));
        }
        self.until("nine worlds", |it| {
            directory::worlds(it.directory()).count() == 9
        })?;
        self.until_settled()?;

        let [lost, ..] = self.cast(WorldId::DIRECTORY);
        self.doom(Fault::Stop(Ending::PowerCut), lost);
        self.settings
            .node_ids()
            .for_each(|node| self.reboot(node, ms(500)));
        self.run_for(ms(3000))?;
        self.declare_lost(lost);
        self.until_served(world)?;
        self.finish()
    }

    /// The primary's executor gets no thread, while its node answers every ping.
    pub(super) fn hung_executor(&mut self) -> Checked {
        self.hang_on_primary(Fault::HungExecutor)
    }

    /// Its executor must stop for them, so that the copy is seen to be behind.
    pub(super) fn hung_view_actors(&mut self) -> Checked {
        self.hang_on_primary(Fault::HungViews)
    }

    fn hang_on_primary(&mut self, fault: fn(WorldId) -> Fault) -> Checked {
        let world = self.play()?;
        let [primary, ..] = self.cast(world);
        self.doom(fault(world), primary);
        self.until("another primary", |it| {
            it.checker.ledger.primary(world) != Some(primary)
        })?;
        self.until_served(world)?;
        self.finish()
    }

    /// With the directory down for good, each of a world's voters in turn dies as primary and returns.
    pub(super) fn failover_without_the_directory(&mut self) -> Checked {
        let (world, _) = self.play_apart_from_the_directory()?;
        let [a, b, _] = self.cast(WorldId::DIRECTORY);
        [a, b]
            .into_iter()
            .for_each(|node| self.doom(Fault::Stop(Ending::Crash), node));
        (self.storm.has_felled_directory, self.storm.stranded) = (true, vec![WorldId::DIRECTORY]);

        for ending in [Ending::Crash, Ending::PowerCut, Ending::Crash] {
            let [primary, ..] = self.cast(world);
            self.inflict(Fault::Stop(ending), primary, self.now() + ms(1000));
            self.run_for(ms(100))?;
            self.until_served(world)?;
            self.until("the old primary to serve again", |it| {
                it.is_back(primary, world)
            })?;
        }
        self.finish()
    }

    fn is_back(&self, node: NodeId, world: WorldId) -> bool {
        self.life(node).is_some()
            && self.machines[node.0 as usize - 1].serving.contains(&world)
            && self.checker.ledger.has_caught_up(node, world)
    }
}
