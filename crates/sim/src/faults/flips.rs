//! A bit that flips in an input or an entry, on its way or where it is kept.
//!
//! Nothing is excused but that the process exits. No copy may run such a thing, and the archive may not get it.

use reprise_node::{ReplicatorEvent, ToReplicator};
use reprise_types::input::{Action, Batch, Input};
use reprise_types::{NodeId, WorldId, probe};
use reprise_wal::Entry;

use super::Blow;
use super::memory::alter_input;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::simulation::Simulation;

impl Simulation {
    pub(super) fn flip_some_entry(&mut self, node: NodeId) -> Option<Blow> {
        let world = *self.dice.pick_any(&self.played_worlds())?;
        let back = self.dice.magnitude(1..=50) as usize - 1;
        self.flip_entry(node, world, back)
    }

    /// Flips any bit of the entry that is so many before the last, be it in its seal.
    pub(super) fn flip_entry(&mut self, node: NodeId, world: WorldId, back: usize) -> Option<Blow> {
        let choice = self.dice.number();
        let process = self.machine(node).process.as_mut()?;
        let entry = process.replicator_mut().recent_entry_mut(world, back)?;
        // The checks share the entry's memory.
        let mut data = entry.data.to_vec();
        let bit = choice.checked_rem(data.len() as u64 * 8)?;
        data[bit as usize / 8] ^= 1 << (bit % 8);
        entry.data = data.into();

        process.has_flipped_entry = true;
        let text = format!("node {node} has a bit flipped in an entry of world {world}");
        Blow::sudden([node], text)
    }

    /// The exit that such an entry may yet cause is part of the storm.
    pub(super) fn end_flipped_processes(&mut self) {
        for node in self.settings.node_ids() {
            if self.has_flipped_entry(node) {
                self.stop(node, Ending::Crash);
            }
        }
    }

    pub(crate) fn has_flipped_entry(&self, node: NodeId) -> bool {
        let process = self.machines[node.0 as usize - 1].process.as_ref();
        process.is_some_and(|it| it.has_flipped_entry)
    }

    pub(super) fn doom_next_input(&mut self, node: NodeId) -> Option<Blow> {
        self.machine(node).process.as_mut()?.will_flip_input = true;
        let text = format!("node {node} will have a bit flipped in its next call");
        Blow::sudden([node], text)
    }

    /// Changes a call on its way from a gateway, if that is due.
    pub(crate) fn flip_input(&mut self, node: NodeId, event: &mut ReplicatorEvent) {
        if let ReplicatorEvent::Local(_, ToReplicator::Propose(proposals)) = event
            && self.storm.spoils_publishes == Some(node)
        {
            (proposals.iter_mut()).for_each(|it| _ = it.corrupt(spoil_publish));
        }
        let is_stormy = !self.is_calm();
        if let ReplicatorEvent::Local(_, ToReplicator::Propose(proposals)) = event
            && let Some(process) = &mut self.machines[node.0 as usize - 1].process
            && process.will_flip_input
            && is_stormy
            && let Some(place) =
                (proposals.iter_mut()).position(|it| it.corrupt(alter_input).flatten().is_some())
        {
            probe::reached("sim: a bit flips in a call");
            process.will_flip_input = false;
            self.storm
                .flipped_inputs
                .extend(proposals[place].input().as_deref().cloned());
        }
    }

    pub(crate) fn watch_flipped_inputs(&self, entries: &[Entry]) -> Checked {
        for flipped in &self.storm.flipped_inputs {
            let mut batches = entries.iter().flat_map(|it| Batch::from_entry(&it.data));
            require!(
                Promise::Survival,
                !batches.any(|it| it.inputs.contains(flipped)),
                "an input is committed with a bit flipped: {flipped:?}"
            );
        }
        Ok(())
    }
}

fn spoil_publish(input: &mut Input) {
    if let Input::Keyed(keyed) | Input::Dated(keyed, _) = input
        && let Action::Publish { metering, .. } = &mut keyed.action
    {
        *metering ^= 1;
    }
}
