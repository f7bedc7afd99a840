//! The nodes that vote in this node's worlds, counted so that a change to one world does not mean reading them all.

use std::collections::{BTreeMap, BTreeSet};

use reprise_directory::{self as directory, ChangeTracker};
use reprise_types::membership::LEAST_SEATS;
use reprise_types::{NodeId, WorldId};

use super::Copies;
use crate::host::Host;

#[derive(Default)]
pub(crate) struct Partners {
    /// The voters of each copy that is held, by its own log or by the directory.
    by_world: BTreeMap<WorldId, Vec<NodeId>>,
    /// How often each node is named there.
    counts: BTreeMap<NodeId, usize>,
    /// The worlds whose entries may be out of date.
    changed: BTreeSet<WorldId>,
    directory: ChangeTracker,
}

impl Partners {
    /// A copy has come or gone, or has another configuration.
    pub(crate) fn on_changed(&mut self, world: WorldId) {
        self.changed.insert(world);
    }

    pub(crate) fn current(&mut self, copies: &Copies, host: &Host) -> impl Iterator<Item = NodeId> {
        let mut changed = self.directory.advance(host.directory.tables());
        changed.append(&mut self.changed);
        // Its likely voters are known from pings.
        changed.insert(WorldId::DIRECTORY);
        for world in changed {
            for node in self.by_world.remove(&world).into_iter().flatten() {
                self.counts.entry(node).and_modify(|it| *it -= 1);
            }
            if let Some(copy) = copies.get(&world).filter(|it| it.is_held()) {
                let mut voters = host.likely_voters(world);
                voters.extend(copy.configuration().nodes());
                if copy.configuration().voters.len() == LEAST_SEATS {
                    let placement = directory::placement(host.directory.tables(), world);
                    voters.extend(placement.into_iter().flat_map(|it| it.goal));
                }
                voters
                    .iter()
                    .for_each(|&it| *self.counts.entry(it).or_default() += 1);
                self.by_world.insert(world, voters);
            }
        }
        self.counts.retain(|_, count| *count > 0);
        self.counts.keys().copied()
    }
}
