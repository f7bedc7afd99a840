//! Dropping what a gateway knows of a world that has been deleted.

use std::collections::BTreeSet;

use reprise_directory as directory;
use reprise_types::WorldId;

use super::Gateway;

impl Gateway {
    /// For the simulator: whether it keeps anything for a world.
    pub fn remembers(&self, world: WorldId) -> bool {
        self.venues.by_world.contains_key(&world)
    }

    /// Late news may make a venue again, and then it goes at the next sweep. Returns whether any has
    /// to wait for its clients.
    pub(super) fn sweep_venues(&mut self) -> bool {
        if !self.venues.may_have_deleted {
            return false;
        }
        let worlds = self.venues.by_world.keys().copied();
        let is_deleted = |&world: &WorldId| directory::is_deleted(self.listing.tables(), world);
        let deleted = Vec::from_iter(worlds.filter(is_deleted));
        self.venues.may_have_deleted = false;
        if deleted.is_empty() {
            return false;
        }

        let connected = self.connections.iter().filter_map(|(_, it)| it.world());
        let asked = self.errands.values().filter_map(|it| it.world());
        let in_use: BTreeSet<_> = connected.chain(asked).collect();
        for world in deleted {
            match in_use.contains(&world) {
                true => self.venues.may_have_deleted = true,
                false => drop(self.venues.by_world.remove(&world)),
            }
        }
        let venues = &mut self.venues;
        (venues.visited).retain(|world| venues.by_world.contains_key(world));
        venues.may_have_deleted
    }
}
