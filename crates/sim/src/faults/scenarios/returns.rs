//! Scenarios in which an old machine or an old disk comes back.

use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::faults::twins::Original;
use crate::simulation::Simulation;

impl Simulation {
    /// The primary is replaced under its name while it still runs. Each of the other two hears one of the
    /// machines, and they cannot hear each other.
    pub(super) fn replaced_machine_runs_on(&mut self) -> Checked {
        let world = self.play()?;
        let [name, a, b] = self.cast(world);
        let blow = self.start_twin(name, Original::KeepsRunning, NEVER);
        self.record(Fault::Twin, blow, NEVER);
        self.send_to_twin(&[a, b]);
        self.until_replaced(world, name)?;
        self.split_between_twins(a, b)
    }

    /// The same, but the old machine is off until the new one has its seat, and then starts again.
    pub(super) fn replaced_machine_returns(&mut self) -> Checked {
        let world = self.play()?;
        let [name, a, b] = self.cast(world);
        let blow = self.start_twin(name, Original::Returns(NEVER), NEVER);
        self.record(Fault::Twin, blow, NEVER);
        self.send_to_twin(&[]);
        self.until_replaced(world, name)?;
        self.switch_on(self.twin_machine())?;
        self.split_between_twins(a, b)
    }

    fn until_replaced(&mut self, world: WorldId, name: NodeId) -> Checked {
        let old = self.checker.ledger.configuration(world).voters.of(name);
        self.until("the new machine to have the seat", |it| {
            let latest = it.checker.ledger.configuration(world);
            !latest.is_joint() && latest.voters.of(name) != old
        })
    }

    fn split_between_twins(&mut self, a: NodeId, b: NodeId) -> Checked {
        self.sever(a, &[b]);
        for callers in [a, b, a] {
            self.send_to_twin(&[callers]);
            self.run_for(ms(2000))?;
        }
        self.mend(a, &[b]);
        self.run_for(ms(1000))?;
        self.switch_off_twin();
        self.finish()
    }

    pub(super) fn send_to_twin(&mut self, callers: &[NodeId]) {
        let twin = self.twin.as_mut().expect("the scenario has made one");
        (twin.callers, twin.are_both_heard) = (callers.iter().copied().collect(), false);
    }

    /// The new primary commits with the old one alone, and reboots. After the two have met again, the old
    /// one is rolled back to entries that were never committed. They must not replace those that were.
    pub(super) fn rolled_back_witness(&mut self) -> Checked {
        let world = self.play()?;
        let [witness, a, b] = self.cast(world);
        self.sever(witness, &[a, b]);
        self.until("a new primary", |it| {
            it.checker.ledger.primary(world) != Some(witness)
        })?;
        let [primary, ..] = self.cast(world);
        let third = if primary == a { b } else { a };
        self.machine(witness).backups = vec![self.machine(witness).disk.back_up()];

        self.sever(primary, &[third]);
        self.mend(primary, &[witness]);
        self.until_served(world)?;
        self.reboot(primary, ms(100));
        self.run_for(ms(700))?;

        let until = self.now() + ms(3000);
        let blow = self.spoil_disk(Fault::RollBack, witness, Ending::PowerCut, until);
        self.record(Fault::RollBack, blow, until);
        self.mend(primary, &[third]);
        self.run_for(ms(6000))?;
        self.mend(witness, &[third]);
        self.finish()
    }

    /// Of the two disks that have the latest entries, one is gone and the other is proved old. Declaring
    /// the first lost must not revive the world, and accepting the loss must.
    pub(super) fn old_disk_beside_a_lost_machine(&mut self) -> Checked {
        let world = self.play()?;
        let [gone, old, behind] = self.cast(world);
        self.machine(old).backups = vec![self.machine(old).disk.back_up()];
        let imaged = self.checker.ledger.last_entry(old, world);
        self.until("the image to be old", |it| {
            it.checker.ledger.last_entry(old, world).0 > imaged.0 + 10
        })?;
        self.leave_behind(world, behind, &[gone, old])?;

        self.doom(Fault::Stop(Ending::PowerCut), gone);
        self.harm_regardless(Fault::RollBack, old);
        self.run_for(ms(100))?;
        self.mend(behind, &[old]);
        self.run_for(ms(1000))?;
        self.declare_lost(gone);
        self.stays_down(world)?;
        self.finish_by_accepting_loss()
    }

    /// The same, but both are wiped.
    pub(super) fn two_wiped_disks(&mut self) -> Checked {
        let world = self.play()?;
        let [a, b, behind] = self.cast(world);
        self.leave_behind(world, behind, &[a, b])?;

        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.run_for(ms(100))?;
        self.mend(behind, &[a, b]);
        self.stays_down(world)?;
        self.finish_by_accepting_loss()
    }

    /// Until a replica lacks a committed entry of the game, and none of the directory.
    fn leave_behind(&mut self, world: WorldId, node: NodeId, others: &[NodeId]) -> Checked {
        self.until_served(world)?;
        self.sever(node, others);
        self.until("a replica to fall behind", |it| {
            let ledger = &it.checker.ledger;
            !ledger.holds_all(node, world) && ledger.holds_all(node, WorldId::DIRECTORY)
        })
    }
}
