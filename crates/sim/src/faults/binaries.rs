//! Nodes that are restarted on other binaries, and the checks on revisions.
//!
//! The operator is careless: a node may be rolled back after the switch. Once the storm is over every
//! node has the newest binary, and the worlds owe the newest revision.

use reprise_directory as directory;
use reprise_node::Shortfall;
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{NodeId, Revision, WorldId};

use super::{Fault, FaultEvent};
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::simulation::{Event, Simulation};

/// What a machine has installed.
#[derive(Clone, Copy)]
pub(crate) struct Binary {
    /// What its next process will run.
    pub(super) installed: Revision,
    /// What its latest does.
    running: Revision,
    /// The newest that any has.
    best: Revision,
}

impl Binary {
    pub(crate) const NEWEST: Self = Self::of(Revision::NEWEST);

    pub(super) const fn of(installed: Revision) -> Self {
        Self {
            installed,
            running: installed,
            best: Revision::FIRST,
        }
    }

    /// For another machine, which has the binary that this one runs.
    pub(super) fn as_running(self) -> Self {
        Self::of(self.running)
    }

    /// Returns what the new process can run.
    pub(crate) fn start(&mut self) -> Revision {
        (self.running, self.best) = (self.installed, self.best.max(self.installed));
        self.running
    }
}

impl Simulation {
    /// Has most machines begin with the old binary.
    pub(crate) fn begin_roll_out(&mut self) {
        for node in self.settings.node_ids() {
            if !self.dice.one_in(5) {
                self.machine(node).binary = Binary::of(Revision::FIRST);
            }
        }
        self.plan_next_install();
    }

    fn plan_next_install(&mut self) {
        let pause = self.dice.millis(200..=6000) / self.settings.nodes as u32;
        self.agenda.after(pause, Event::Fault(FaultEvent::Install));
    }

    /// Upgrades a node, or now and then rolls one back.
    pub(super) fn install(&mut self) {
        self.plan_next_install();
        let is_old = |node: &NodeId| self.binary(*node).installed < Revision::NEWEST;
        let old: Vec<_> = self.settings.node_ids().filter(is_old).collect();
        let (node, revision) = match self.dice.pick_any(&old) {
            _ if self.dice.one_in(5) => (self.settings.any_node(&mut self.dice), Revision::FIRST),
            Some(&node) => (node, Revision::NEWEST),
            None => return,
        };
        self.machine(node).binary.installed = revision;
        let text = format!("node {node} is given the binary of revision {revision}");
        self.trace.note(self.agenda.now(), &[node], text);

        let until = self.storm.ends.min(self.now() + self.dice.millis(1..=300));
        let restart = *(self.dice).pick(&[Fault::HandOver, Fault::Stop(Ending::Crash)]);
        self.inflict(restart, node, until);
    }

    pub(super) fn finish_roll_out(&mut self, node: NodeId) {
        self.machine(node).binary.installed = Revision::NEWEST;
        if self.binary(node).running < Revision::NEWEST {
            self.stop(node, Ending::Crash);
        }
    }

    fn binary(&self, node: NodeId) -> Binary {
        self.machines[node.0 as usize - 1].binary
    }

    /// After a world's history has grown.
    pub(crate) fn watch_rises(&mut self, world: WorldId) -> Checked {
        let ceiling = self.checker.histories[0].revision();
        for (revision, lives) in std::mem::take(&mut self.checker.history_mut(world)?.rises) {
            reached("sim: a world's revision rises");
            require!(
                Promise::Revisions,
                revision <= ceiling,
                "world {world} goes on to revision {revision} ahead of the directory"
            );
            let was_able = |it| self.settings.has_machine(it) && self.binary(it).best >= revision;
            // A machine that replaces a lost one counts from when the directory has seen it.
            let counts = |&it: &VoterId| !self.checker.ledger.is_declared_lost(it);
            let nodes = lives.into_iter().filter(counts).map(|it| it.node);
            let unable = Vec::from_iter(nodes.filter(|&it| !was_able(it)));
            require!(
                Promise::Revisions,
                unable.is_empty(),
                "world {world} goes on to revision {revision}, which {unable:?} could never run"
            );
        }
        Ok(())
    }

    /// After each of an executor's turns.
    pub(crate) fn watch_revision(&self, node: NodeId, world: WorldId) -> Checked {
        let live = self.copy(node, world).map(|copy| copy.revision());
        require!(
            Promise::Revisions,
            live <= Some(self.binary(node).running),
            "node {node} runs world {world} at {live:?}, which its binary does not know"
        );
        Ok(())
    }

    /// A node has refused a world.
    pub(crate) fn watch_refusal(&self, node: NodeId, world: WorldId, said: Shortfall) -> Checked {
        reached("sim: a node is too old for a world");
        let history = self.checker.history(world)?;
        let is_true = said.needed <= history.revision();
        require!(
            Promise::Revisions,
            is_true && self.binary(node).running < said.needed,
            "node {node} refuses world {world} without cause: {said}"
        );
        Ok(())
    }

    /// The machines that are gone, and keep the cluster from the newest revision until an operator says so.
    /// That is said last, so that it helps no world which should recover or be repaired by itself.
    pub(super) fn lost_and_holding_back(&self) -> Vec<NodeId> {
        if !self.has_served || self.owed_in_seats().is_some() {
            return Vec::new();
        }
        let is_behind = self.checker.histories[0].revision() < Revision::NEWEST;
        let listed = directory::nodes(self.directory()).map(|row| row.id);
        let holds_a_world_behind = |node: NodeId| {
            self.checker.worlds().any(|(world, realm)| {
                let copies = directory::copies_of(self.directory(), world);
                self.checker.histories[realm].revision() < Revision::NEWEST
                    && copies.iter().any(|it| it.node == node)
            })
        };
        let holds_back =
            |it: &NodeId| self.fleet.lost.contains(it) && (is_behind || holds_a_world_behind(*it));
        listed.filter(holds_back).collect()
    }

    /// Any node that is listed and cannot be heard holds every world back, unless it has been declared lost.
    pub(crate) fn owed_in_revisions(&self) -> Option<String> {
        if self.storm.lasting.is_some() {
            return None;
        }
        let worlds = self.checker.worlds();
        let mut owing = worlds.filter(|&(_, realm)| self.owes_service(realm));
        owing.find_map(|(world, realm)| {
            let revision = self.checker.histories[realm].revision();
            (revision < Revision::NEWEST)
                .then(|| format!("world {world} is at revision {revision}"))
        })
    }
}
