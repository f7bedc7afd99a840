//! The end of the storm: everything heals, except perhaps for one node.

use std::time::Duration;

use reprise_node::{RecoveryRequest, RequestKind};
use reprise_types::{Moment, NodeId, WorldId, probe};
use reprise_world::directory;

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
        self.switch_off_twin();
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
        bearable.extend(self.world_to_hang(victim).map(Fault::HungExecutor));
        bearable.retain(|fault| self.is_set_up() && self.can_do_without(victim, *fault));
        if let Some(&fault) = self.dice.pick_any(&bearable)
            && self.dice.one_in(2)
        {
            probe::reached("sim: a fault never heals");
            self.inflict(fault, victim, NEVER);
        } else if self.dice.one_in(3) {
            self.overstep();
        }
        self.start(victim)
    }

    /// One that the node leads, if there is one.
    fn world_to_hang(&mut self, node: NodeId) -> Option<WorldId> {
        let ledger = &self.checker.ledger;
        let worlds = self.played_worlds().into_iter().chain([WorldId::DIRECTORY]);
        let mut worlds: Vec<_> = worlds.filter(|it| ledger.votes_in(node, *it)).collect();
        if worlds.iter().any(|it| ledger.primary(*it) == Some(node)) {
            worlds.retain(|it| ledger.primary(*it) == Some(node));
        }
        self.dice.pick_any(&worlds).copied()
    }

    fn can_do_without(&self, victim: NodeId, fault: Fault) -> bool {
        let is_dead = matches!(fault, Fault::Stop(_) | Fault::DiskStall | Fault::DiskFull);
        match fault {
            // A copy that has gone astray is outvoted only by both of the others.
            _ if self.stray.as_ref().is_some_and(|it| it.node != victim) => false,
            // The one voter with a fixed binary may be the victim.
            _ if self.poison.is_some() => false,
            _ if fault != Fault::DiskFull && self.is_last_resort(victim, fault) => false,
            _ => (self.checker.worlds()).all(|it| self.would_owe_progress(it.0, victim, is_dead)),
        }
    }

    /// Whether a world would without the victim, if need be once one dead machine is declared lost.
    fn would_owe_progress(&self, world: WorldId, victim: NodeId, is_dead: bool) -> bool {
        let (ledger, mut others) = (&self.checker.ledger, self.sound_machines());
        others.retain(|it| *it != victim);
        let mut nodes = ledger.members(world);
        nodes.extend(
            directory::placement(self.directory(), world)
                .into_iter()
                .flat_map(|it| it.goal),
        );
        let (present, gone): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|it| others.contains(it));
        let is_harmed = |&it: &NodeId| ledger.is_harmed(it) && !ledger.has_caught_up(it, world);
        match gone[..] {
            [] => true,
            [_] if ledger.is_enough(world, &others) => true,
            [gone] => {
                (is_dead || gone != victim)
                    && !present.iter().any(is_harmed)
                    && ledger.is_enough_without(world, &others, gone)
            }
            _ => false,
        }
    }

    /// A disk that is never read again is lost, and may not be the second that an entry was on. If the
    /// harmed node has a state, then it lost nothing of that world.
    fn is_last_resort(&self, victim: NodeId, fault: Fault) -> bool {
        let ledger = &self.checker.ledger;
        let is_at_risk = |harmed: NodeId, world| {
            let voters = self.voters(world);
            let has_all =
                |it: &NodeId| ![victim, harmed].contains(it) && ledger.holds_all(*it, world);
            let may_lack = fault == Fault::DiskStall || self.copy(harmed, world).is_none();
            ledger.members(world).contains(&harmed) && may_lack && !voters.iter().any(has_all)
        };
        let mut harmed = ledger.harmed().iter().filter(|it| **it != victim);
        harmed.any(|&it| {
            self.checker
                .worlds()
                .any(|(world, _)| is_at_risk(it, world))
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
        if let Some(ailing) = worlds.iter().find_map(|&it| self.ailing_culprit(it)) {
            // It is gone for good, and its peers have seen it go, by the time that the operator says so.
            return self.inflict(Fault::Stop(Ending::PowerCut), ailing, NEVER);
        }
        for world in worlds {
            if !self.storm.stranded.contains(&world) && !self.is_stillborn(world) {
                self.inspect(world);
            }
        }
    }

    /// The machine that a world is stuck on, if it is still running.
    fn ailing_culprit(&self, world: WorldId) -> Option<NodeId> {
        let sound = self.sound_machines();
        let is_stuck = !self.checker.ledger.is_enough(world, &sound);
        let is_off = matches!(self.storm.lasting, Some(Fault::Stop(_)));
        (self.culprit(world, &sound))
            .filter(|&it| is_stuck && !is_off && self.storm.is_casualty(it))
    }

    fn inspect(&mut self, world: WorldId) {
        let (ledger, sound) = (&self.checker.ledger, self.sound_machines());
        let (is_stuck, mut members) = match ledger.is_forfeit(world) {
            true => {
                let voters = self.listed_voters(world);
                (
                    !voters.iter().any(|it| ledger.has_revived(*it, world)),
                    voters,
                )
            }
            false => (
                !ledger.is_enough(world, &sound),
                Vec::from_iter(ledger.members(world)),
            ),
        };
        members.retain(|it| is_stuck && sound.contains(it));
        let Some(&asked) = self.dice.pick_any(&members) else {
            return;
        };
        match self.culprit(world, &sound) {
            Some(culprit) => self.declare_lost(culprit, asked),
            None if self.may_accept_loss(world) => self.accept_loss(world, asked),
            None => {}
        }
    }

    /// The one machine that is gone, and that a world could do without if it were declared lost.
    pub(super) fn culprit(&self, world: WorldId, sound: &[NodeId]) -> Option<NodeId> {
        let mut gone = self.fleet.lost.iter().chain(self.ailing_machines());
        gone.find(|&&it| self.checker.ledger.is_enough_without(world, sound, it))
            .copied()
    }

    pub(crate) fn declare_lost(&mut self, node: NodeId, asked: NodeId) {
        probe::reached("sim: an operator declares a machine lost");
        self.storm.has_needed_operator = true;
        self.checker.ledger.declare_lost(node);

        let text = format!("an operator tells node {asked} that node {node} is lost");
        self.trace.note(self.agenda.now(), &[node], text);
        let name = node.to_string();
        let kind = RequestKind::Recover(RecoveryRequest::Lost { name });
        self.ask_as_operator(asked, kind, String::new());
    }
}
