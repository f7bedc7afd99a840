//! Scenarios in which a world is deleted at a bad time.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};
use reprise_wal::{DeletedRun, Record, RecordBody};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::faults::twins::Original;
use crate::simulation::Simulation;

impl Simulation {
    /// Two voters can serve the world, and hear from no other node. Its name must not be freed meanwhile.
    pub(super) fn deleted_while_cut_off(&mut self) -> Checked {
        self.delete_while_cut_off(false)
    }

    /// Not even by force.
    pub(super) fn forced_while_cut_off(&mut self) -> Checked {
        self.delete_while_cut_off(true)
    }

    fn delete_while_cut_off(&mut self, is_forced: bool) -> Checked {
        let (world, [a, b, _]) = self.play_apart_from_the_directory()?;
        let others: Vec<NodeId> =
            (self.settings.node_ids().filter(|it| ![a, b].contains(it))).collect();
        [a, b].into_iter().for_each(|it| self.sever(it, &others));
        for _ in 0..8 {
            self.order_deletion(world, is_forced);
            self.run_for(ms(1000))?;
        }
        self.keeps_its_name(world)?;

        [a, b].into_iter().for_each(|it| self.mend(it, &others));
        self.run_for(ms(3000))?;
        self.until_served(world)?;
        self.order_deletion(world, false);
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.until_forgotten(world)?;
        self.finish()
    }

    /// The voter returns, and its peers have no copy. It cannot read the directory yet, and must advise no loss.
    pub(super) fn deleted_while_a_voter_is_away(&mut self) -> Checked {
        let (world, [a, b, away]) = self.play_apart_from_the_directory()?;
        self.switch_off(away);
        self.until_deleted(world)?;
        self.until("the others to forget the world", |it| {
            !it.remembers(a, world) && !it.remembers(b, world)
        })?;
        self.switch_on(away)?;
        self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), away, NEVER);
        for _ in 0..30 {
            self.run_for(ms(100))?;
            let process = self.machine(away).process.as_ref();
            let copies = process.map(|it| it.replicator().inventory().copies);
            let mut refusals = copies.into_iter().flatten().filter_map(|it| it.refusal);
            require!(
                Promise::Upkeep,
                !refusals.any(|it| it.contains("--accept-loss")),
                "node {away} advises a loss, though no disk has been harmed"
            );
        }
        self.release_hung_actors();
        self.until_forgotten(world)?;
        self.finish()
    }

    pub(super) fn deleted_from_full_disks(&mut self) -> Checked {
        let (world, _) = self.play_apart_from_the_directory()?;
        self.until("the newest revision", |it| {
            let history = it.checker.history(WorldId::DIRECTORY);
            history.is_ok_and(|it| it.revision() == reprise_types::Revision::NEWEST)
        })?;
        self.run_for(ms(3000))?;
        let until = self.now() + ms(40_000);
        for node in self.settings.node_ids() {
            self.inflict(Fault::DiskFull, node, until);
        }
        self.run_for(ms(3000))?;

        self.until_deleted(world)?;
        self.run_for(until.since(self.now()))?;
        self.until_forgotten(world)?;
        self.finish()
    }

    /// A player's node hears from the directory that the world is gone, before its own copy has ended.
    pub(super) fn queried_during_a_deletion(&mut self) -> Checked {
        let (world, voters) = self.play_apart_from_the_directory()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        let on_a_replica = |it: &Self| {
            let mut served = (0..it.players.len()).filter_map(|id| Some((id, it.host_of(id)?)));
            served.find(|&(_, node)| Some(node) != it.checker.ledger.primary(world))
        };
        self.run_for(ms(1000))?;
        for _ in 0..100 {
            if on_a_replica(self).is_none() {
                self.reset_socket();
                self.run_for(ms(500))?;
            }
        }
        self.until("a player on a replica", |it| on_a_replica(it).is_some())?;
        let (player, node) = on_a_replica(self).expect("there is one");

        let others = Vec::from_iter(voters.into_iter().filter(|&it| it != node));
        self.sever(node, &others);
        // An order that goes to the node which is cut off comes to nothing.
        let is_deleted = |it: &Self| it.checker.ledger.is_deleted(world);
        for _ in 0..100 {
            self.order_deletion(world, false);
            let again = self.now() + ms(40);
            self.until("an answer", |it| is_deleted(it) || it.now() > again)?;
            if is_deleted(self) {
                break;
            }
        }
        self.until("the deletion", is_deleted)?;
        for _ in 0..30 {
            self.ask_at_length(player, 1, 0)?;
            self.run_for(ms(1))?;
        }
        self.mend(node, &others);
        self.finish()
    }

    /// The node that is asked misses a move. It and one other abandon the world, which has two voters more.
    pub(super) fn forced_during_a_move(&mut self) -> Checked {
        let (world, [primary, stayer, leaver]) = self.play_apart_from_the_directory()?;
        let all = Vec::from_iter(self.settings.node_ids());
        let but =
            |these: &[NodeId]| Vec::from_iter(all.iter().copied().filter(|it| !these.contains(it)));
        self.sever(leaver, &[primary, stayer]);
        self.force_deletion_at(leaver, world);
        self.run_for(ms(300))?;
        self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), leaver, self.now());
        self.drain(leaver)?;
        self.until("the move", |it| {
            !it.checker.ledger.members(world).contains(&leaver)
        })?;

        let mut serving = self.voters(world);
        serving.retain(|&it| it != stayer);
        (serving.iter()).for_each(|&it| self.sever(it, &but(&serving)));
        self.run_for(ms(500))?;
        // While it still leads, it would tell the leaver of the move.
        self.until("the stayer to miss the others", |it| {
            let reaches = &it.machines[stayer.0 as usize - 1].reaches;
            serving.iter().all(|it| !reaches.contains(&it.to_string()))
        })?;
        self.mend(leaver, &[stayer]);
        self.until("the two to abandon it", |it| {
            it.fleet.deletions.has_ended(world)
        })?;
        self.keeps_its_name(world)?;

        self.machine(leaver).hung.clear();
        self.reboot(leaver, ms(300));
        all.iter().for_each(|&it| self.mend(it, &all));
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.finish()
    }

    /// A new machine answers for a voter whose old one runs on, and reaches only the primary.
    pub(super) fn forced_beside_a_replaced_machine(&mut self) -> Checked {
        let (world, [primary, name, third]) = self.play_apart_from_the_directory()?;
        let others = self.settings.node_ids();
        let others = Vec::from_iter(others.filter(|it| ![primary, name].contains(it)));
        self.sever(primary, &others);
        let blow = self.start_twin(name, Original::KeepsRunning, NEVER);
        self.record(Fault::Twin, blow, NEVER);
        self.send_to_twin(&others);
        self.run_for(ms(3000))?;
        self.force_deletion_at(third, world);
        self.keeps_its_name(world)?;

        self.switch_off_twin();
        self.mend(primary, &others);
        self.finish()
    }

    fn keeps_its_name(&mut self, world: WorldId) -> Checked {
        self.run_for(ms(10_000))?;
        require!(
            Promise::Survival,
            !self.checker.ledger.is_deleted(world),
            "world {world} is deleted, while two of its voters can go on serving it"
        );
        Ok(())
    }

    /// Every node loses power once the end is committed, and no one asks again.
    pub(super) fn deletion_cut_short(&mut self) -> Checked {
        let (world, _) = self.play_apart_from_the_directory()?;
        self.order_deletion(world, false);
        self.until("the world to end", |it| it.fleet.deletions.has_ended(world))?;
        for node in self.settings.node_ids() {
            self.reboot(node, ms(300));
        }
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.until_forgotten(world)?;
        self.finish()
    }

    /// A world with no primary is abandoned. Its voters then reboot, far from the directory, and no one asks again.
    pub(super) fn forced_deletion_cut_short(&mut self) -> Checked {
        let (world, [a, b, c]) = self.play_apart_from_the_directory()?;
        let directory_voters = self.cast(WorldId::DIRECTORY);
        self.switch_off(c);
        self.reboot(b, ms(300));
        self.run_for(ms(2000))?;
        self.order_deletion(world, true);
        self.until("a copy to abandon it", |it| {
            it.fleet.deletions.has_ended(world)
        })?;
        [a, b, c]
            .into_iter()
            .for_each(|it| self.sever(it, &directory_voters));
        directory_voters
            .into_iter()
            .for_each(|it| self.reboot(it, ms(300)));
        self.run_for(ms(2000))?;
        [a, b].into_iter().for_each(|it| self.reboot(it, ms(300)));
        self.switch_on(c)?;
        self.stays_down(world)?;

        [a, b, c]
            .into_iter()
            .for_each(|it| self.mend(it, &directory_voters));
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.until_forgotten(world)?;
        self.finish()
    }

    /// No one asks again once the end is committed, and the primary cannot reach the directory.
    pub(super) fn ended_far_from_the_directory(&mut self) -> Checked {
        let (world, [primary, ..]) = self.play_apart_from_the_directory()?;
        let directory_voters = self.cast(WorldId::DIRECTORY);
        self.order_deletion(world, false);
        self.until("the world to end", |it| it.fleet.deletions.has_ended(world))?;
        self.sever(primary, &directory_voters);
        directory_voters
            .into_iter()
            .for_each(|it| self.reboot(it, ms(300)));
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.mend(primary, &directory_voters);
        self.finish()
    }

    /// The directory lists a world that every node's log has forgotten, as it might after going back. The
    /// world must not be founded a second time, even after a reboot, and can be deleted again.
    pub(super) fn forgotten_world_is_listed(&mut self) -> Checked {
        let world = WorldId(self.play()?.0 + 1);
        self.checker.ledger.delete(world);
        let body = RecordBody::Deleted(DeletedRun {
            first: world,
            last: world,
            incarnation: 1,
        });
        for node in self.settings.node_ids() {
            self.switch_off(node);
            let (disk, body) = (self.machine(node).disk.clone(), body.clone());
            disk.reset();
            let (mut log, _) = (self.open_log(node, &disk, false, node.0)).expect("it is sound");
            log.append(vec![Record { world, body }]);
            log.sync().expect("it is sound");
            self.switch_on(node)?;
            self.until_settled()?;
        }
        let is_listed = |it: &Self| directory::world(it.directory(), world).is_some();
        self.insist(|| FleetRequest::CreateWorld, "again", is_listed)?;

        for _ in 0..2 {
            self.run_for(ms(5000))?;
            require!(
                Promise::Survival,
                !self.checker.ledger.has_committed(world),
                "world {world} was deleted, and is founded again"
            );
            (self.settings.node_ids()).for_each(|node| self.reboot(node, ms(100)));
        }
        self.run_for(ms(5000))?;
        self.order_deletion(world, true);
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.until_forgotten(world)?;
        self.finish()
    }

    /// Nor may a restart bring it back.
    fn until_forgotten(&mut self, world: WorldId) -> Checked {
        let is_forgotten =
            |it: &Self| !it.settings.node_ids().any(|node| it.remembers(node, world));
        self.until("every node to forget the world", is_forgotten)?;
        (self.settings.node_ids()).for_each(|node| self.reboot(node, ms(100)));
        self.run_for(ms(3000))?;
        self.until("the world to stay forgotten", is_forgotten)
    }
}
