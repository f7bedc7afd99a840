//! A publish that needs a later revision than the cluster's, once the storm is over.
//!
//! The revision rightly stays where it is while a listed node is heard by no one. The publish is then
//! owed last: when all else has been served, the operator declares that node lost, and the publish must
//! follow. It is excused only if the directory has lost its majority, so that no revision can rise.
//! Beside any other fault, such as one cut link, it is owed as any call is.

use reprise_directory as directory;
use reprise_types::{NodeId, Revision, WorldId, probe};

use super::Fault;
use super::lasting::NEVER;
use crate::clients::Caller;
use crate::cluster::Ending;
use crate::simulation::Simulation;

impl Simulation {
    /// Whether a caller's publish is rightly refused for now.
    pub(crate) fn is_rightly_held(&self, caller: &Caller) -> bool {
        self.awaits_a_revision(caller)
            && (self.storm.has_felled_directory || !self.silent_nodes().is_empty())
    }

    /// It is asked once all else has been served, which is when the operator may step in.
    pub(crate) fn owed_to_held_publishers(&mut self) -> Option<String> {
        let is_held = |it: &&Caller| self.owes_service(it.realm) && self.is_rightly_held(it);
        let caller = self.callers.iter().find(is_held);
        let realm = caller.filter(|_| !self.storm.has_felled_directory)?.realm;
        let now = self.now();
        self.storm.publish_held_at.get_or_insert(now);
        let name = &self.checker.histories[realm].name;
        Some(format!("a publish of {name} still waits for its revision"))
    }

    /// What an operator does at an inspection. A machine is switched off before it is declared lost.
    pub(super) fn release_held_publishes(&mut self) {
        let is_held = self.callers.iter().any(|it| self.is_rightly_held(it));
        if self.storm.publish_held_at.is_none() || !is_held {
            return;
        }
        for node in self.silent_nodes() {
            if self.machine(node).process.is_some() {
                self.storm.casualties.retain(|it| *it != node);
                self.inflict(Fault::Stop(Ending::PowerCut), node, NEVER);
            } else if !self.seems_alive(node, &self.sound_machines()) {
                probe::reached("sim: a machine that holds a publish back is declared lost");
                self.say_lost(node);
            }
        }
    }

    fn awaits_a_revision(&self, caller: &Caller) -> bool {
        (caller.refused_revision()).is_some_and(|needed| needed > self.attainable_revision())
    }

    /// Without a majority, the directory's last rise counts only if it has reached a node that is left.
    fn attainable_revision(&self) -> Revision {
        if !self.storm.has_felled_directory {
            return self.checker.histories[0].revision();
        }
        let sound = self.sound_machines().into_iter();
        let copies = sound.filter_map(|node| self.copy(node, WorldId::DIRECTORY));
        (copies.map(|it| it.revision()).max()).unwrap_or(Revision::FIRST)
    }

    /// The listed nodes that a lasting fault keeps from being heard, by the network's own account.
    fn silent_nodes(&self) -> Vec<NodeId> {
        let is_struck = |it: &NodeId| self.storm.is_casualty(*it) || self.fleet.lost.contains(it);
        let listed = directory::nodes(self.directory()).map(|row| row.id);
        (listed.filter(is_struck).filter(|&it| self.has_faded(it))).collect()
    }
}
