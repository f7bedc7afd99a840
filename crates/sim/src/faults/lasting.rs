//! The end of the storm: everything heals, except perhaps for one node.

use reprise_types::{Moment, probe};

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
    /// Progress is owed when two copies that are not suspect can talk. So a node is given up for good
    /// only if the other voters, once they are running, are not.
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
        let mut others = VOTERS.into_iter().filter(|node| *node != victim);
        let can_spare_it = others.all(|node| self.checker.ledger.is_trusted(node));
        if can_spare_it && self.is_set_up() && self.dice.one_in(2) {
            probe::reached("sim: a fault never heals");
            self.storm.casualties.push(victim);
            let fault = *self.dice.pick(&LASTING);
            self.inflict(fault, victim, NEVER);
        }
        self.start(victim)
    }
}
