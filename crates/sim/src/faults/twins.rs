//! Two machines with one name: a machine is replaced, and the old one turns out to be alive.
//!
//! The second machine, the *twin*, has the number after the last node's. Clients reach only the first.
//! Either may be the one with the old disk. They count as one harmed copy while the twin can be heard.

use std::collections::BTreeSet;

use reprise_types::{Moment, NodeId, probe};

use super::lasting::NEVER;
use super::{Blow, Fault, FaultEvent};
use crate::cluster::{Ending, Machine};
use crate::disk::{Disk, Image};
use crate::simulation::{Event, Simulation};

pub(crate) struct Twin {
    name: NodeId,
    /// The peers whose messages for that name reach the twin, and not the first machine.
    pub(super) callers: BTreeSet<NodeId>,
    /// Whether both machines are heard by every peer, or each only by those that reach it.
    pub(super) are_both_heard: bool,
    /// When it is switched off, or was.
    ends: Moment,
}

/// Which of the two machines has the old disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Original {
    /// The first, whose process runs on.
    KeepsRunning,
    /// The twin, which starts at this time.
    Returns(Moment),
}

impl Simulation {
    pub(super) fn duplicate_machine(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let is_free = self.twin.as_ref().is_none_or(|it| !self.has_twin(it.name));
        let is_sound = self.is_sound() && self.life(node).is_some() && self.may_harm(node);
        (is_free && is_sound).then_some(())?;
        let original = match self.dice.one_in(2) {
            true => Original::KeepsRunning,
            false => Original::Returns(Moment(self.dice.within(self.now().0..=until.0))),
        };
        let blow = self.start_twin(node, original, until);
        self.reroute();
        blow
    }

    pub(super) fn start_twin(
        &mut self,
        name: NodeId,
        original: Original,
        ends: Moment,
    ) -> Option<Blow> {
        probe::reached("sim: two machines have one name");
        let (twin, now, dice) = (self.twin_machine(), self.now(), self.dice.fork());
        let mut machine = Machine::new(Disk::new(Image::default(), dice), self.machine(name).clock);
        machine.binary = self.machine(name).binary.as_running();
        self.checker.ledger.clear_machine(twin);
        let text = match original {
            Original::KeepsRunning => {
                self.checker.ledger.harm(name);
                format!("a new machine, {twin}, starts as node {name}, which runs on")
            }
            Original::Returns(time) => {
                let ending = *self.dice.pick(&[Ending::Crash, Ending::PowerCut]);
                self.take_down(name, ending, now);
                machine.disk.copy_from(&self.machine(name).disk);
                (machine.damaged, machine.down_until) = (self.machine(name).damaged.clone(), time);
                self.checker.ledger.copy_machine(name, twin);
                self.spoil_disk(Fault::Wipe, name, Ending::PowerCut, now);
                format!("node {name} gets a new machine, and the old one will return as {twin}")
            }
        };

        let earlier = self.machines.split_off(twin.0 as usize - 1);
        machine.life = earlier.first().map_or(0, |it| it.life + 1);
        self.agenda.at(machine.down_until, Event::Start(twin));
        self.agenda.at(ends, Event::Fault(FaultEvent::Reroute));
        self.machines.push(machine);
        self.twin = Some(Twin {
            name,
            callers: BTreeSet::new(),
            are_both_heard: self.dice.one_in(2),
            ends,
        });
        Blow::lasting([name], text)
    }

    /// Each peer's connection goes to one of the two, and now and then to the other instead.
    pub(super) fn reroute(&mut self) {
        let (now, peers) = (self.now(), self.settings.node_ids());
        let twin = self.twin.as_mut().expect("there has been one");
        if now >= twin.ends {
            return self.switch_off_twin();
        }
        twin.callers = peers.filter(|_| self.dice.one_in(2)).collect();
        let next = now + self.dice.millis(20..=3000);
        if next < twin.ends {
            self.agenda.at(next, Event::Fault(FaultEvent::Reroute));
        }
    }

    pub(crate) fn switch_off_twin(&mut self) {
        let (now, machine) = (self.now(), self.twin_machine());
        if let Some(twin) = self.twin.as_mut() {
            twin.ends = twin.ends.min(now);
            twin.callers.clear();
            self.machine(machine).down_until = NEVER;
            self.stop(machine, Ending::PowerCut);
        }
    }

    pub(crate) fn twin_machine(&self) -> NodeId {
        NodeId(self.settings.nodes + 1)
    }

    /// Whether a node has a twin, or had so lately that a peer may not have noticed it go.
    pub(crate) fn has_twin(&self, node: NodeId) -> bool {
        let grace = self.settings.tuning.peer_timeout * 2;
        (self.twin.as_ref()).is_some_and(|it| it.name == node && self.now() < it.ends + grace)
    }

    /// The node that a machine runs.
    pub(crate) fn name_of(&self, machine: NodeId) -> NodeId {
        let twin = self
            .twin
            .as_ref()
            .filter(|_| machine == self.twin_machine());
        twin.map_or(machine, |it| it.name)
    }

    /// The machine that gets what another sends to a node, if any does.
    pub(crate) fn route(&self, from: NodeId, to: NodeId) -> Option<NodeId> {
        let Some(twin) = &self.twin else {
            return Some(to);
        };
        let is_twin = from == self.twin_machine();
        if to == twin.name && twin.callers.contains(&from) {
            return Some(self.twin_machine()).filter(|_| from != to);
        }
        let is_heard = match self.name_of(from) == twin.name {
            true if to == twin.name => false,
            true => twin.are_both_heard || twin.callers.contains(&to) == is_twin,
            false => true,
        };
        is_heard.then_some(to)
    }

    /// What a twin has sent is lost once it is switched off.
    pub(crate) fn is_silenced_twin(&self, machine: NodeId) -> bool {
        machine == self.twin_machine() && self.twin.as_ref().is_some_and(|it| self.now() >= it.ends)
    }
}
