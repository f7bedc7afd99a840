//! Sending away the players of a world that has been closed.

use std::collections::BTreeSet;

use reprise_actor::DirectorySnapshot;
use reprise_directory as directory;
use reprise_types::{ErrorCode, Identity, WorldId};

use super::Gateway;

impl Gateway {
    /// Disconnects the players of the worlds that have been closed to them since that snapshot. A player
    /// whose token names the world is among them, and is let in again when their client reconnects.
    pub(super) fn expel_from_closed_worlds(
        &mut self,
        before: &DirectorySnapshot,
        changed: &BTreeSet<WorldId>,
    ) {
        let newly_closed = |&world: &WorldId| {
            let testers = directory::testers(self.directory.tables(), world)?;
            let earlier = directory::testers(before.tables(), world);
            let is_narrower = earlier.is_none_or(|all| all.iter().any(|it| !testers.contains(it)));
            is_narrower.then_some((world, testers))
        };
        let routed = changed
            .iter()
            .filter(|it| self.routes.by_world.contains_key(it));
        for (world, testers) in Vec::from_iter(routed.filter_map(newly_closed)) {
            let error = ErrorCode::Unavailable.because("this world has been closed to players");
            let may_stay = |it: Identity| it.is_owner() || testers.binary_search(&it).is_ok();
            self.close_all(world, &error, |it| !it.identity().is_some_and(may_stay));
        }
    }
}
