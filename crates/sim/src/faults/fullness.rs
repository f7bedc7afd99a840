//! Machines with too little memory or disk for their worlds, which must stop growing until there is room again.

use reprise_directory as directory;
use reprise_types::probe::reached;
use reprise_types::{NodeId, Position};
use reprise_wal::Folder;

use super::{Fault, FaultEvent};
use crate::checks::{Checked, Promise, require};
use crate::clients::Caller;
use crate::cluster::Ending;
use crate::settings::MEMORY_BYTES;
use crate::simulation::{Event, Simulation};

/// About what a node keeps free for its log.
const DISK_RESERVE_BYTES: u64 = 192 << 20;

impl Simulation {
    /// Only a large game can be stopped by a cap. How much room its upgrades would need is not modelled.
    pub(crate) fn begin_resizing_now_and_then(&mut self) {
        let histories = &self.checker.histories;
        let is_large = |it: &&mut Caller| histories[it.realm].model().game.is_large();
        let mut owners = self.callers.iter_mut().filter(is_large).peekable();
        if owners.peek().is_none() {
            return;
        }
        if self.dice.one_in(3) {
            self.machines.iter().for_each(|it| it.disk.hide_fullness());
        } else {
            owners.for_each(Caller::forgo_upgrades);
            self.plan_next_resize();
        }
    }

    fn plan_next_resize(&mut self) {
        let pause = self.dice.millis(500..=6000);
        self.agenda.after(pause, Event::Fault(FaultEvent::Resize));
    }

    /// Restarts a node with about as much memory as a large game takes, or with the usual amount again.
    pub(super) fn resize_some_machine(&mut self) {
        self.plan_next_resize();
        let node = self.settings.any_node(&mut self.dice);
        if self.dice.one_in(2) {
            return self.crowd_disk(node);
        }
        let bytes = match self.machine(node).memory_bytes {
            MEMORY_BYTES => self.dice.within(1..=2 << 20),
            _ => MEMORY_BYTES,
        };
        self.resize(node, bytes);
    }

    /// Leaves a running node about as much disk as it keeps in reserve, or plenty again.
    fn crowd_disk(&mut self, node: NodeId) {
        reached("sim: a disk is nearly full");
        let bytes = self
            .dice
            .within(DISK_RESERVE_BYTES - (1 << 20)..=DISK_RESERVE_BYTES + (1 << 20));
        let disk = &self.machine(node).disk;
        let bytes = disk.free_bytes().is_none().then_some(bytes);
        disk.set_free_bytes(bytes);
        let text = format!("the disk of node {node} has {bytes:?} bytes free");
        self.trace.note(self.agenda.now(), &[node], text);
        self.storm.crowded.insert(node);
    }

    pub(super) fn resize(&mut self, node: NodeId, bytes: u64) {
        if std::mem::replace(&mut self.machine(node).memory_bytes, bytes) != bytes {
            let text = format!("node {node} is given {bytes} bytes of memory");
            self.trace.note(self.agenda.now(), &[node], text);
            self.storm.crowded.insert(node);
            self.inflict(Fault::Stop(Ending::Crash), node, self.now());
        }
    }

    /// A node stops only the worlds that it has been given, and none if it never votes.
    pub(crate) fn watch_caps(&self) -> Checked {
        for (world, realm) in self.checker.worlds() {
            let history = &self.checker.histories[realm];
            if !history.has_been_capped {
                continue;
            }
            let has_held = |node| {
                let mut listings = self.checker.histories[0].listings.since(Position(0));
                listings.any(|it| directory::copy(it, world, node).is_some())
            };
            reached("sim: a world is capped");
            require!(
                Promise::Progress,
                (self.storm.crowded.iter()).any(|&it| self.settings.may_vote(it) && has_held(it)),
                "{} is capped, though every node that may vote in it has had room",
                history.name
            );
        }
        Ok(())
    }

    /// Every machine has its memory back once the storm is over. A disk may stay full, and rightly keeps a cap
    /// on its worlds until it has refused a write to the log.
    pub(crate) fn owed_in_room(&self) -> Option<String> {
        (1..=self.settings.worlds).find_map(|realm| {
            let history = &self.checker.histories[realm];
            let cap = (history.model().room.cap).filter(|_| self.owes_service(realm))?;
            let voters = self.voters(self.checker.world(realm).ok()?);
            let is_needed = voters.into_iter().any(|it| self.is_on_its_last_padding(it));
            (!is_needed).then(|| format!("{} is still capped at {cap} bytes", history.name))
        })
    }
}
