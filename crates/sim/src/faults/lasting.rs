//! The end of the storm: everything heals, except perhaps for one node.

use reprise_types::{Moment, NodeId, probe};

use super::Fault;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::settings::VOTERS;
use crate::simulation::Simulation;

/// Later than any run ends.
const NEVER: Moment = Moment(1 << 40);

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
        let fault = *self.dice.pick(&LASTING);
        if self.is_set_up() && self.dice.one_in(2) && self.can_do_without(victim, fault)? {
            probe::reached("sim: a fault never heals");
            self.storm.casualties.push(victim);
            self.inflict(fault, victim, NEVER);
        }
        self.start(victim)
    }

    /// Progress is owed when all three can talk, or two copies that are not suspect. If a machine is
    /// gone for good and the other disks are intact, an operator can vouch for them.
    fn can_do_without(&mut self, victim: NodeId, fault: Fault) -> Checked<bool> {
        let ledger = &self.checker.ledger;
        let others = VOTERS.into_iter().filter(|node| *node != victim);
        let suspects: Vec<NodeId> = others.filter(|node| !ledger.is_trusted(*node)).collect();
        let is_intact =
            |node: &NodeId| ledger.harmed() != Some(*node) && ledger.knows_every_world(*node);
        match fault {
            // A copy that has gone astray is outvoted only by both of the others.
            _ if self.stray.as_ref().is_some_and(|it| it.node != victim) => Ok(false),
            Fault::DiskStall | Fault::DiskFull => Ok(true),
            Fault::Stop(_) if suspects.iter().all(is_intact) => {
                suspects
                    .into_iter()
                    .try_for_each(|node| self.vouch_for(node))?;
                Ok(true)
            }
            _ => Ok(suspects.is_empty()),
        }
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
