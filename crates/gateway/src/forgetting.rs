//! Dropping what a gateway knows of a world that has been deleted.

use std::collections::BTreeSet;

use reprise_directory as directory;
use reprise_types::WorldId;

use super::Gateway;

impl Gateway {
    /// For the simulator: whether it keeps anything for a world.
    pub fn remembers(&self, world: WorldId) -> bool {
        self.routes.by_world.contains_key(&world)
    }

    /// Late news may make a route again, and then it goes at the next sweep. Returns whether any has
    /// to wait for its clients.
    pub(super) fn sweep_routes(&mut self) -> bool {
        if !self.routes.may_have_deleted {
            return false;
        }
        let (routes, tables) = (&mut self.routes, self.directory.tables());
        routes.unswept.retain(|it| {
            routes.by_world.contains_key(it) && directory::placement(tables, *it).is_none()
        });
        let worlds = routes.unswept.iter().copied();
        let is_deleted = |&world: &WorldId| directory::is_deleted(self.directory.tables(), world);
        let deleted = Vec::from_iter(worlds.filter(is_deleted));
        self.routes.may_have_deleted = false;
        if deleted.is_empty() {
            return false;
        }

        let connected = self.connections.iter().filter_map(|(_, it)| it.world());
        let asked = self.requests.worlds();
        let in_use: BTreeSet<_> = connected.chain(asked).collect();
        for world in deleted {
            match in_use.contains(&world) {
                true => self.routes.may_have_deleted = true,
                false => {
                    self.routes.by_world.remove(&world);
                    self.sampling.forget(world);
                }
            }
        }
        let routes = &mut self.routes;
        (routes.visited).retain(|world| routes.by_world.contains_key(world));
        routes.may_have_deleted
    }
}
