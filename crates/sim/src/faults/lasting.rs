//! The end of the storm: everything heals, except perhaps for one node.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_types::{Moment, NodeId, WorldId, probe};

use super::{Fault, FaultEvent};
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::simulation::{Event, Simulation};

/// Later than any run ends.
pub(super) const NEVER: Moment = Moment(1 << 40);

/// How often an operator looks for copies that are stuck.
const VOUCH_INTERVAL: Duration = Duration::from_secs(2);

/// Faults that may strike as the storm ends, so that recovering from them meets the lasting one.
const PARTING: [Fault; 3] = [Fault::Blackout, Fault::Wipe, Fault::Loss];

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
            let is_lost = self.fleet.lost.contains(&node);
            let machine = self.machine(node);
            // Even one with no node to start, or it would keep its callers waiting for ever.
            machine.has_power = !is_lost;
            machine.disk.disarm();
            machine.disk.set_full(false);
            machine.down_until = now;
            if machine.process.as_ref().is_some_and(|it| it.is_exiting) {
                self.stop(node, Ending::Crash);
            }
            self.finish_roll_out(node);
        }

        let victim = self.choose_victim();
        for node in self.settings.node_ids().filter(|node| *node != victim) {
            self.start(node)?;
        }
        if self.settings.is_fleet() && !self.dice.one_in(4) && self.fell_directory() {
            self.vouch_for_the_stuck()?;
            return self.start(victim);
        }
        let mut bearable = LASTING.to_vec();
        bearable.retain(|fault| self.is_set_up() && self.can_do_without(victim, *fault));
        if let Some(&fault) = self.dice.pick_any(&bearable)
            && self.dice.one_in(2)
        {
            probe::reached("sim: a fault never heals");
            self.inflict(fault, victim, NEVER);
        }
        self.vouch_for_the_stuck()?;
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
            // Every voter must consent before an input is failed.
            _ if self.poison.is_some() => false,
            // Some world is short of a machine already.
            _ if self.checker.worlds().any(|(world, _)| self.has_gap(world)) => false,
            Fault::DiskFull => true,
            _ if self.is_last_resort(victim, fault) => false,
            Fault::DiskStall => true,
            Fault::Stop(_) => suspects.into_iter().all(is_unharmed),
            _ => suspects.is_empty(),
        }
    }

    /// A disk that is never read again is lost, and may not be the second that an entry was on. If the
    /// harmed node is trusted and has a state, then it lost nothing of that world.
    fn is_last_resort(&self, victim: NodeId, fault: Fault) -> bool {
        let ledger = &self.checker.ledger;
        let Some(harmed) = ledger.harmed().filter(|it| *it != victim) else {
            return false;
        };
        self.checker.worlds().any(|(world, _)| {
            let voters = self.voters(world);
            let has_all =
                |it: &NodeId| ![victim, harmed].contains(it) && ledger.holds_all(*it, world);
            let may_lack = fault == Fault::DiskStall || self.copy(harmed, world).is_none();
            ledger.members(world).contains(&harmed) && may_lack && !voters.iter().any(has_all)
        })
    }

    fn suspects_besides(&self, victim: NodeId) -> BTreeSet<NodeId> {
        let suspects = self
            .checker
            .worlds()
            .flat_map(|(it, _)| self.suspects_in(it));
        suspects.filter(|node| *node != victim).collect()
    }

    fn suspects_in(&self, world: WorldId) -> impl Iterator<Item = NodeId> {
        let ledger = &self.checker.ledger;
        let members = ledger.members(world).into_iter();
        members.filter(move |&node| self.is_in_service(node) && ledger.is_suspect(node, world))
    }

    /// A suspect must hear from every member, so it needs an operator if one will never answer. That
    /// may come about late, in a world that it had yet to hear of.
    pub(super) fn vouch_for_the_stuck(&mut self) -> Checked {
        (self.agenda).after(VOUCH_INTERVAL, Event::Fault(FaultEvent::Vouch));
        let can_answer = matches!(self.storm.lasting, Some(Fault::DiskStall | Fault::DiskFull));
        let is_silent =
            |node| self.storm.is_casualty(node) && !can_answer || !self.is_in_service(node);

        let ledger = &self.checker.ledger;
        let worlds = self
            .checker
            .worlds()
            .filter(|it| !self.storm.stranded.contains(&it.0));
        let stuck = worlds.filter(|it| ledger.members(it.0).into_iter().any(is_silent));
        let suspects = stuck.flat_map(|(world, _)| self.suspects_in(world));
        let is_running =
            |node| self.life(node).is_some() && self.storm.casualties.first() != Some(&node);
        let intact = suspects.filter(|&node| is_running(node) && ledger.harmed() != Some(node));
        (BTreeSet::from_iter(intact).into_iter()).try_for_each(|node| self.vouch_for(node))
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
        self.machine(node).has_been_vouched_for = true;
        self.start(node)
    }
}
