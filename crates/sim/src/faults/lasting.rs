//! The end of the storm: everything heals, except perhaps for one node.

use reprise_types::{Moment, NodeId, probe};

use super::Fault;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::settings::VOTERS;
use crate::simulation::Simulation;

/// Later than any run ends.
const NEVER: Moment = Moment(1 << 40);

/// Faults that may strike as the storm ends, so that recovering from them meets the lasting one.
const PARTING: [Fault; 2] = [Fault::Blackout, Fault::Wipe];

/// The faults that a cluster must be able to live with.
const LASTING: [Fault; 9] = [
    Fault::Stop(Ending::Crash),
    Fault::Stop(Ending::PowerCut),
    Fault::Pause,
    Fault::DiskStall,
    Fault::DiskFull,
    Fault::Isolate,
    Fault::OneWayCut,
    Fault::PartialCut,
    Fault::PartialCut,
];

impl Simulation {
    pub(super) fn calm_down(&mut self) -> Checked {
        let now = self.now();
        for fault in PARTING {
            if self.dice.one_in(5) {
                let victim = self.choose_victim();
                self.inflict(fault, victim, now);
            }
        }
        self.trace.note(now, &[], "the storm is over".into());
        self.network.calm();
        for node in self.settings.node_ids() {
            let machine = self.machine(node);
            machine.disk.disarm();
            machine.disk.set_full(false);
            machine.down_until = now;
            if machine.process.as_ref().is_some_and(|it| it.is_exiting) {
                self.stop(node, Ending::Crash);
            }
        }

        let victim = self.choose_victim();
        for node in self.settings.node_ids().filter(|node| *node != victim) {
            self.start(node)?;
        }
        let mut bearable = LASTING.to_vec();
        bearable.retain(|fault| self.is_set_up() && self.can_do_without(victim, *fault));
        if let Some(&fault) = self.dice.pick_any(&bearable)
            && self.dice.one_in(2)
        {
            probe::reached("sim: a fault never heals");
            self.storm.casualties.push(victim);
            self.inflict(fault, victim, NEVER);
            if let Fault::Stop(_) = fault {
                (self.suspects_besides(victim).into_iter())
                    .try_for_each(|it| self.vouch_for(it))?;
            }
        }
        self.start(victim)
    }

    /// Progress is owed when all three can talk, or two copies that are not suspect. If a machine is
    /// gone for good and the other disks are intact, an operator can vouch for them.
    fn can_do_without(&self, victim: NodeId, fault: Fault) -> bool {
        let (ledger, suspects) = (&self.checker.ledger, self.suspects_besides(victim));
        let is_unharmed = |node| ledger.harmed() != Some(node);
        match fault {
            // A copy that has gone astray is outvoted only by both of the others.
            _ if self.stray.as_ref().is_some_and(|it| it.node != victim) => false,
            // Every copy must consent before an input is failed.
            _ if self.poison.is_some() => false,
            // A disk that is never read again is lost, and may not be the second that an entry was on.
            Fault::DiskStall if ledger.harmed().is_some_and(|it| it != victim) => (VOTERS
                .into_iter())
            .any(|it| it != victim && is_unharmed(it) && ledger.holds_all(it)),
            Fault::DiskStall | Fault::DiskFull => true,
            Fault::Stop(_) => {
                (suspects.into_iter()).all(|it| is_unharmed(it) && ledger.knows_every_world(it))
            }
            _ => suspects.is_empty(),
        }
    }

    fn suspects_besides(&self, victim: NodeId) -> Vec<NodeId> {
        let is_suspect = |node: &NodeId| *node != victim && !self.checker.ledger.is_trusted(*node);
        VOTERS.into_iter().filter(is_suspect).collect()
    }

    fn vouch_for(&mut self, node: NodeId) -> Checked {
        probe::reached("sim: an operator vouches for a disk");
        (self.trace).note(
            self.agenda.now(),
            &[node],
            format!("an operator vouches for node {node}"),
        );
        self.stop(node, Ending::Crash);
        self.machine(node).is_vouched_for = true;
        self.start(node)
    }
}
