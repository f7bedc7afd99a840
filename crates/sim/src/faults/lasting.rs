//! The end of the storm: everything heals, except perhaps for one node.

use std::time::Duration;

use reprise_node::{RecoveryRequest, RequestKind};
use reprise_types::{Moment, NodeId, WorldId, probe};

use super::{Fault, FaultEvent};
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::simulation::{Event, Simulation};

/// Later than any run ends.
pub(super) const NEVER: Moment = Moment(1 << 40);

/// How often an operator looks for worlds that are stuck.
const INSPECTION_INTERVAL: Duration = Duration::from_secs(2);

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

        (self.agenda).after(INSPECTION_INTERVAL, Event::Fault(FaultEvent::Inspect));
        let victim = self.choose_victim();
        for node in self.settings.node_ids().filter(|node| *node != victim) {
            self.start(node)?;
        }
        if self.settings.is_fleet() && !self.dice.one_in(4) && self.fell_directory() {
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
        self.start(victim)
    }

    /// Whether every world would still owe progress, if need be once the victim is declared lost.
    fn can_do_without(&self, victim: NodeId, fault: Fault) -> bool {
        let ledger = &self.checker.ledger;
        let mut others = self.sound_machines();
        others.retain(|it| *it != victim);
        let is_dead = matches!(fault, Fault::Stop(_) | Fault::DiskStall | Fault::DiskFull);
        let can_go_on = |(world, _)| {
            let is_harmed = |it| it != victim && !ledger.has_caught_up(it, world);
            let is_other_harmed = (ledger.harmed())
                .is_some_and(|it| ledger.members(world).contains(&it) && is_harmed(it));
            ledger.is_enough(world, &others)
                || is_dead && !is_other_harmed && ledger.is_enough_without(world, &others, victim)
        };
        match fault {
            // A copy that has gone astray is outvoted only by both of the others.
            _ if self.stray.as_ref().is_some_and(|it| it.node != victim) => false,
            // It may have the only copy of an entry.
            _ if !self.storm.holed.is_empty() => false,
            // The one voter with a fixed binary may be the victim.
            _ if self.poison.is_some() => false,
            // Some world is short of a machine already.
            _ if self.checker.worlds().any(|(world, _)| self.has_gap(world)) => false,
            _ if fault != Fault::DiskFull && self.is_last_resort(victim, fault) => false,
            _ => self.checker.worlds().all(can_go_on),
        }
    }

    /// A disk that is never read again is lost, and may not be the second that an entry was on. If the
    /// harmed node has a state, then it lost nothing of that world.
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

    /// The nodes that have the lasting fault. A cut link is blamed on one of its ends.
    fn ailing_machines(&self) -> &[NodeId] {
        match self.storm.has_felled_directory {
            true => &self.storm.casualties,
            false => &self.storm.casualties[..self.storm.casualties.len().min(1)],
        }
    }

    /// Those that can all talk to each other, for the rest of the run.
    pub(super) fn sound_machines(&self) -> Vec<NodeId> {
        let is_sound =
            |it: &NodeId| self.is_in_service(*it) && !self.ailing_machines().contains(it);
        self.settings.node_ids().filter(is_sound).collect()
    }

    /// A world with too few seated lives must hear from every name, so it needs an operator if one
    /// will never answer. That may come about late, in a world that has only just been founded.
    pub(super) fn write_off_what_holds_worlds_up(&mut self) {
        (self.agenda).after(INSPECTION_INTERVAL, Event::Fault(FaultEvent::Inspect));
        let worlds: Vec<WorldId> = self.checker.worlds().map(|(world, _)| world).collect();
        for world in worlds {
            let (ledger, sound) = (&self.checker.ledger, self.sound_machines());
            if self.storm.stranded.contains(&world) || ledger.is_enough(world, &sound) {
                continue;
            }
            let mut gone = self.fleet.lost.iter().chain(self.ailing_machines());
            let culprit = gone
                .find(|&&it| ledger.is_enough_without(world, &sound, it))
                .copied();
            let mut members = Vec::from_iter(ledger.members(world));
            members.retain(|it| sound.contains(it));
            if let (Some(culprit), Some(&asked)) = (culprit, self.dice.pick_any(&members)) {
                self.declare_lost(culprit, asked);
            }
        }
    }

    /// An ailing machine is switched off first, so that it is gone for good when the operator says so.
    pub(crate) fn declare_lost(&mut self, node: NodeId, asked: NodeId) {
        probe::reached("sim: an operator declares a machine lost");
        if self.storm.is_casualty(node) && !matches!(self.storm.lasting, Some(Fault::Stop(_))) {
            self.inflict(Fault::Stop(Ending::PowerCut), node, NEVER);
        }
        self.storm.has_needed_operator = true;
        self.checker.ledger.declare_lost(node);

        let text = format!("an operator tells node {asked} that node {node} is lost");
        self.trace.note(self.agenda.now(), &[node], text);
        let name = node.to_string();
        let kind = RequestKind::Recover(RecoveryRequest::Lost { name });
        self.ask_as_operator(asked, kind, String::new());
    }
}
