//! Scenarios in which a node must act on the directory, and has little to go by.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_store::Tables;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::proven_snapshots;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A bit flips in the founders that a node's directory has for a world, and it is then given a copy.
    pub(super) fn flipped_founders(&mut self) -> Checked {
        self.give_a_copy_after_a_flip(|tables, world| {
            let row = directory::worlds(tables).find(|it| it.id == world)?;
            Some(row.founders.first()?.nonce)
        })
    }

    /// The same, in the entry that would be the copy's floor.
    pub(super) fn flipped_floor(&mut self) -> Checked {
        self.give_a_copy_after_a_flip(|tables, world| {
            Some(directory::placement(tables, world)?.seating.index)
        })
    }

    fn give_a_copy_after_a_flip(&mut self, read: fn(&Tables, WorldId) -> Option<u64>) -> Checked {
        let (world, voters) = self.play_apart_from_the_directory()?;
        let node = (self.settings.node_ids().find(|it| !voters.contains(it))).expect("six nodes");
        self.until("the node to have no copy", |it| {
            it.leftover(node, world).is_none()
        })?;

        let truth = read(self.directory(), world);
        self.flip_until(node, |tables| {
            // Most other flips leave a row that cannot be read at all.
            let read = std::panic::AssertUnwindSafe(|| read(tables, world));
            std::panic::catch_unwind(read).is_ok_and(|it| it.is_some() && it != truth)
        });
        self.add_read_copy(node, world)?;
        self.finish()
    }

    /// A voter is wiped, and cannot reach the directory's primary. Another reboots, so the world needs them all.
    pub(super) fn wiped_voter_cut_off_from_the_directory(&mut self) -> Checked {
        let (world, [_, rebooted, wiped]) = self.play_apart_from_the_directory()?;
        self.until_settled()?;
        let [primary, ..] = self.cast(WorldId::DIRECTORY);
        self.sever(wiped, &[primary]);
        self.inflict(Fault::Wipe, wiped, self.now() + ms(300));
        self.reboot(rebooted, ms(300));
        self.run_for(ms(1000))?;

        self.until_served(world)?;
        self.mend(wiped, &[primary]);
        self.finish()
    }

    /// A voter loses its log, and starts where no one can tell it which worlds it has. Its snapshots must stay.
    pub(super) fn log_lost_far_from_the_directory(&mut self) -> Checked {
        self.settings.tuning.snapshot_log_bytes = 1000;
        let world = self.play()?;
        let [a, b, node] = self.cast(world);
        let disk = self.machine(node).disk.clone();
        let has_snapshot = || proven_snapshots(&disk, world).last().is_some();
        self.until("a snapshot", |_| has_snapshot())?;

        self.sever(node, &[a, b]);
        self.inflict(Fault::LostLog, node, self.now() + ms(100));
        self.run_for(ms(3000))?;
        require!(
            Promise::Survival,
            has_snapshot(),
            "node {node} gives up its snapshots of world {world}, and has not been told to"
        );
        self.mend(node, &[a, b]);
        self.finish()
    }

    /// A replica is moved off a world, and given a copy again in the epoch in which it voted. That copy
    /// starts from a snapshot, and so writes its epoch and its vote.
    pub(super) fn voter_returns_in_its_epoch(&mut self) -> Checked {
        self.settings.tuning.snapshot_log_bytes = 1000;
        let (world, _) = self.play_apart_from_the_directory()?;
        self.until_settled()?;
        self.run_for(ms(3000))?;
        let [_, voters @ ..] = self.cast(world);
        let has_voted = |it: &NodeId| self.checker.ledger.has_voted(*it, world);
        let node = voters.into_iter().find(has_voted).expect("one has");

        self.drain(node)?;
        self.until("the copy to be dropped", |it| {
            it.leftover(node, world).is_none()
        })?;
        let order = || FleetRequest::Drain(node.to_string(), false);
        self.insist(order, "", |it| {
            directory::node(it.directory(), node).is_some_and(|it| !it.is_draining)
        })?;
        self.add_read_copy(node, world)?;
        self.finish()
    }

    /// Node 5 is retired, and node 4 runs that call with one bit changed. It must not exit.
    pub(super) fn wrong_node_retired(&mut self) -> Checked {
        let (stray, retired) = (NodeId(4), NodeId(5));
        self.gather()?;
        self.drain(stray)?;
        self.drain(retired)?;
        let world = self.play()?;
        self.until("both nodes to be empty", |it| {
            [stray, retired].iter().all(|&node| {
                directory::votes_of(it.directory(), node).is_empty()
                    && it.leftover(node, world).is_none()
            })
        })?;

        self.mislead_directory(stray);
        let order = || FleetRequest::Retire(retired.to_string());
        self.insist(order, "", |it| {
            directory::is_retired(it.directory(), retired)
        })?;
        self.finish()
    }

    pub(super) fn add_read_copy(&mut self, node: NodeId, world: WorldId) -> Checked {
        let name = self.checker.history(world)?.name.clone();
        let order = || FleetRequest::AddCopy(node.to_string());
        self.insist(order, &name, |it| it.is_placed(node, world))
    }

    pub(super) fn remove_read_copy(&mut self, node: NodeId, world: WorldId) -> Checked {
        let name = self.checker.history(world)?.name.clone();
        let order = || FleetRequest::RemoveCopy(node.to_string());
        self.insist(order, &name, |it| !it.is_involved(node, world))
    }
}
