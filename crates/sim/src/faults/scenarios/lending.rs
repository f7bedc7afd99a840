//! Scenarios in which a copy needs a snapshot, and the peers that have one have reason not to lend it.

use std::time::Duration;

use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise};
use crate::cluster::{Ending, proven_snapshots};
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A replica falls behind the trimmed logs, and then the other replica dies. Only the primary can lend.
    pub(super) fn only_the_primary_can_lend(&mut self) -> Checked {
        let world = self.play_with_snapshots()?;
        let [_, other, behind] = self.cast(world);
        self.crash_for_long(behind)?;

        self.doom(Fault::Stop(Ending::PowerCut), other);
        self.switch_on(behind)?;
        self.run_for(ms(500))?;
        self.until_served(world)?;
        self.finish()
    }

    /// The same, for a replica that is still running, and so must replace its state.
    pub(super) fn only_the_primary_can_lend_after_a_cut(&mut self) -> Checked {
        self.keep_absent_voters();
        let world = self.play_with_snapshots()?;
        let [primary, other, behind] = self.cast(world);
        self.sever(behind, &[primary, other]);
        self.run_for(ms(8000))?;

        self.doom(Fault::Stop(Ending::PowerCut), other);
        self.mend(behind, &[primary, other]);
        self.run_for(ms(500))?;
        self.until_served(world)?;
        self.finish()
    }

    /// A replica's disk is so slow that the primary trims its log while any snapshot is being stored.
    pub(super) fn primary_trims_during_each_transfer(&mut self) -> Checked {
        let world = self.play_with_snapshots()?;
        let [.., behind] = self.cast(world);
        self.crash_for_long(behind)?;
        self.switch_on(behind)?;

        let mut earlier = self.checker.history(world)?.position();
        for _ in 0..100 {
            let target = self.checker.history(world)?.position();
            let stall = ms(1000);
            self.machine(behind).disk_stalled_until = self.now() + stall;
            self.run_for(stall + Duration::from_micros(1))?;
            if (self.copy(behind, world)).is_some_and(|it| it.position() >= earlier) {
                return self.finish();
            }
            earlier = target;
        }
        Err(Promise::Progress.broken("the replica fetches one snapshot after another"))
    }

    /// Every copy has stopped at a poison input when one loses its snapshots. It then gets a fixed binary,
    /// and is the only one that can serve.
    pub(super) fn stopped_copies_lend_a_snapshot(&mut self) -> Checked {
        let world = self.play_with_snapshots()?;
        let [.., stripped] = self.cast(world);
        self.poison_all_but(&[]);
        self.until("the input", |it| {
            it.poison.iter().any(|it| it.place.is_some())
        })?;
        self.run_for(ms(200))?;

        self.inflict(Fault::LostSnapshots, stripped, self.now() + ms(100));
        self.until_holding_a_snapshot(stripped, world)?;
        self.finish_by_rewinding()
    }

    /// A world is fenced for a rewind. One voter is wiped and the others reboot, so nothing can be
    /// committed, not even the lifting of the fence, until they have lent it a snapshot.
    pub(super) fn fenced_copies_lend_a_snapshot(&mut self) -> Checked {
        let world = self.play_with_snapshots()?;
        self.poison_all_but(&[]);
        self.until("the operator to decide", |it| {
            it.poison.iter().any(|it| it.rewinder.has_decided())
        })?;
        self.run_for(ms(1000))?;

        let [a, b, wiped] = self.cast(world);
        self.inflict(Fault::Wipe, wiped, self.now() + ms(300));
        [a, b].into_iter().for_each(|it| self.reboot(it, ms(300)));
        self.until_holding_a_snapshot(wiped, world)?;
        self.until_settled()?;
        self.finish_by_rewinding()
    }

    /// A read copy is removed while its node is off, and the log that told of it is lost. Its snapshots must go too.
    pub(super) fn removed_copy_loses_its_log(&mut self) -> Checked {
        self.settings.tuning.snapshot_log_bytes = 1000;
        let (world, voters) = self.play_apart_from_the_directory()?;
        let node = (self.settings.node_ids().find(|it| !voters.contains(it))).expect("six nodes");
        self.add_read_copy(node, world)?;
        self.until_holding_a_snapshot(node, world)?;

        // If a voter has gone astray meanwhile, `inflict` would strike that one instead.
        let ending = *self.dice.pick(&[Ending::Crash, Ending::PowerCut]);
        let until = self.now() + ms(3000);
        let blow = self.spoil_disk(Fault::LostLog, node, ending, until);
        self.record(Fault::LostLog, blow, until);
        self.remove_read_copy(node, world)?;
        self.until("the snapshots to go", |it| {
            it.leftover(node, world).is_none()
        })?;
        self.finish()
    }

    /// Has a game played until every voter has trimmed its log.
    pub(super) fn play_with_snapshots(&mut self) -> Checked<WorldId> {
        self.settings.tuning.snapshot_log_bytes = 1000;
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        for node in self.cast(world) {
            self.until_holding_a_snapshot(node, world)?;
        }
        self.run_for(ms(4000))?;
        Ok(world)
    }

    fn until_holding_a_snapshot(&mut self, node: NodeId, world: WorldId) -> Checked {
        let disk = self.machine(node).disk.clone();
        self.until("a snapshot", |_| {
            proven_snapshots(&disk, world).next().is_some()
        })
    }
}

#[cfg(test)]
mod tests {
    use reprise_snapshot::{aside, file_prefix};
    use reprise_types::membership::EntryId;
    use reprise_wal::Folder;

    use super::super::play_unlisted;
    use super::*;

    /// This tests the audit. A copy that no loss has left behind must keep its snapshots where it will look for them.
    #[test]
    #[should_panic(expected = "has no durable snapshot")]
    fn snapshots_that_are_set_aside_for_no_reason_fail_the_audit() {
        let script = |it: &mut Simulation| {
            let world = it.play_with_snapshots()?;
            let [_, node, _] = it.cast(world);
            it.switch_off(node);
            let index = it.checker.ledger.last_entry(node, world);
            let epoch = it.checker.ledger.epoch_on(node, world, index).unwrap();
            let prefix = aside::prefix(world, EntryId { epoch, index });
            let disk = &it.machine(node).disk;
            for name in disk.list().unwrap() {
                if name.starts_with(&file_prefix(world)) {
                    disk.rename(&name, &format!("{prefix}{name}")).unwrap();
                }
            }
            disk.sync().unwrap();
            it.audit_disks()
        };
        play_unlisted(script, 3);
    }
}
