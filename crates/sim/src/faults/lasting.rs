//! The end of the storm: everything heals, except perhaps for one node.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_directory as directory;
use reprise_node::{RecoveryRequest, RequestKind};
use reprise_types::{Moment, NodeId, WorldId, probe};

use super::{Fault, FaultEvent};
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::settings::MEMORY_BYTES;
use crate::simulation::{Event, Simulation};

/// Later than any run ends.
pub(super) const NEVER: Moment = Moment(1 << 40);

/// How often an operator looks for worlds that are stuck.
const INSPECTION_INTERVAL: Duration = Duration::from_secs(2);

/// How long after the storm the last fault may wait for its moment.
const LAST_FAULT_WINDOW: Duration = Duration::from_secs(1);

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
            self.resize(node, MEMORY_BYTES);
            self.machine(node).disk.set_free_bytes(None);
        }

        (self.agenda).after(INSPECTION_INTERVAL, Event::Fault(FaultEvent::Inspect));
        let victim = self.choose_victim();
        for node in self.settings.node_ids().filter(|node| *node != victim) {
            self.start(node)?;
        }
        if self.settings.is_fleet() && !self.dice.one_in(4) && self.fell_directory() {
            self.dismiss_holders();
            return self.start(victim);
        }
        if self.dice.one_in(2) {
            self.inflict_for_good(victim);
        } else if self.dice.one_in(4) {
            self.prepare_overstep();
        }
        self.start(victim)
    }

    /// If the cluster could bear no such fault yet, one strikes as soon as it could.
    pub(super) fn inflict_for_good(&mut self, victim: NodeId) {
        let mut bearable = LASTING.to_vec();
        bearable.extend(self.world_to_hang(victim).map(Fault::HungExecutor));
        bearable.retain(|fault| self.is_set_up() && self.can_do_without(victim, *fault));
        match self.dice.pick_any(&bearable) {
            Some(&fault) => {
                probe::reached("sim: a fault never heals");
                self.inflict(fault, victim, NEVER);
            }
            None => self.try_again(FaultEvent::Last(victim)),
        }
    }

    pub(super) fn try_again(&mut self, event: FaultEvent) {
        if self.now() < self.storm.ends + LAST_FAULT_WINDOW {
            self.agenda
                .after(self.dice.millis(5..=100), Event::Fault(event));
        }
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
            _ if self.is_growing() => false,
            // A copy that has gone astray is outvoted only by both of the others.
            _ if self.stray.as_ref().is_some_and(|it| it.node != victim) => false,
            // It may have the only copy of an entry.
            _ if !self.storm.holed.is_empty() => false,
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
            // A voter that has been moved off still counts until a copy knows that the change has ended.
            [] => {
                ledger.is_enough(world, &others) || !ledger.is_enough(world, &self.sound_machines())
            }
            // A joiner may be seated at any moment, by a primary that has yet to hear of either fault.
            [gone] if !ledger.members(world).contains(&gone) && present.iter().any(is_harmed) => {
                false
            }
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
    pub(super) fn write_off_what_holds_worlds_up(&mut self) -> Checked {
        (self.agenda).after(INSPECTION_INTERVAL, Event::Fault(FaultEvent::Inspect));
        self.discard_a_void_founding();
        let (worlds, sound) = (self.checker.worlds().map(|it| it.0), self.sound_machines());
        let worlds: Vec<WorldId> = worlds.filter(|&it| self.is_stuck(it)).collect();
        let is_off = matches!(self.storm.lasting, Some(Fault::Stop(_)));
        let mut culprits = worlds.iter().filter_map(|&it| self.culprit(it, &sound));
        if let Some(ailing) = culprits.find(|&it| !is_off && self.storm.is_casualty(it)) {
            probe::reached("sim: an operator switches off a machine that cannot write or be heard");
            // The other end of a cut link has nothing wrong with it any more.
            self.storm.casualties.clear();
            // It is gone for good, and its peers have seen it go, by the time that the operator says so.
            self.inflict(Fault::Stop(Ending::PowerCut), ailing, NEVER);
            return Ok(());
        }
        let mut culprits = BTreeSet::new();
        for world in worlds {
            match self.culprit(world, &sound) {
                Some(culprit) => {
                    self.watch_wait(world, culprit)?;
                    culprits.insert(culprit);
                }
                None if self.may_accept_loss(world) => self.accept_loss(world),
                None => {}
            }
        }
        culprits.retain(|&it| !self.seems_alive(it, &sound));
        culprits.into_iter().for_each(|it| self.declare_lost(it));
        (self.lost_and_holding_back().into_iter()).for_each(|it| self.say_lost(it));
        self.release_held_publishes();
        Ok(())
    }

    /// Whether a late message has a sound node take a dead one to be running, and so refuse to call it lost.
    /// The operator then waits for the next inspection. In a fleet such a refusal is allowed for.
    pub(super) fn seems_alive(&self, dead: NodeId, sound: &[NodeId]) -> bool {
        let machine = |node: NodeId| &self.machines[node.0 as usize - 1];
        let reaches_it = |&node: &NodeId| machine(node).reaches.contains(&dead.to_string());
        let seems_alive =
            !self.settings.is_fleet() && !self.has_faded(dead) && sound.iter().any(reaches_it);
        if seems_alive {
            probe::reached("sim: an operator waits for a dead machine's last message to fade");
        }
        seems_alive
    }

    /// Whether no message of a node's has arrived anywhere for long enough that its peers miss it.
    pub(crate) fn has_faded(&self, node: NodeId) -> bool {
        let heard_at = self.machines[node.0 as usize - 1].last_heard_at;
        // Twice the time-out covers a slow clock, and the wait for the next tick.
        self.now() >= heard_at + self.settings.tuning.peer_timeout * 2
    }

    fn is_stuck(&self, world: WorldId) -> bool {
        let ledger = &self.checker.ledger;
        match ledger.is_forfeit(world) {
            true if directory::is_deleted(self.directory(), world) => false,
            true => !(self.listed_voters(world).iter()).any(|it| ledger.has_revived(*it, world)),
            false if self.is_stranded(world) || self.is_stillborn(world) => false,
            false => {
                let sound = self.sound_machines();
                !ledger.is_enough(world, &sound) || self.awaited_third(world, &sound).is_some()
            }
        }
    }

    /// The one machine that is gone, and that a world could do without if it were declared lost.
    pub(super) fn culprit(&self, world: WorldId, sound: &[NodeId]) -> Option<NodeId> {
        let ledger = &self.checker.ledger;
        let gone = || {
            self.fleet
                .lost
                .iter()
                .chain(self.ailing_machines())
                .copied()
        };
        let third = self.awaited_third(world, sound);
        (third.filter(|_| ledger.is_enough(world, sound)))
            .or_else(|| gone().find(|&it| ledger.is_enough_without(world, sound, it)))
            .or_else(|| gone().find(|&it| ledger.is_enough_with_a_joiner(world, sound, it)))
    }

    pub(crate) fn declare_lost(&mut self, node: NodeId) {
        probe::reached("sim: an operator declares a machine lost");
        self.storm.has_needed_operator = true;
        self.say_lost(node);
    }

    pub(super) fn say_lost(&mut self, node: NodeId) {
        self.checker.ledger.declare_lost(node);

        let text = format!("an operator says that node {node} is lost");
        self.trace.note(self.agenda.now(), &[node], text);
        let name = node.to_string();
        self.tell_every_node(
            || RecoveryRequest::Lost {
                name: name.clone(),
                id: Some(node),
                disks: None,
            },
            "",
        );
    }

    /// As `reprise node lost` and `reprise recover` do.
    pub(super) fn tell_every_node(&mut self, request: impl Fn() -> RecoveryRequest, world: &str) {
        for node in self.sound_machines() {
            self.ask_as_operator(node, RequestKind::Recover(request()), world.into());
        }
    }
}
