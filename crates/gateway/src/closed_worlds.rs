//! The worlds that are closed to players: asking the directory to close one, and sending its players away.

use reprise_actor::DirectorySnapshot;
use reprise_directory as directory;
use reprise_types::{Error, ErrorCode, Features, Identity, WorldId};
use serde_json::{Value as Json, json};

use super::Gateway;

impl Gateway {
    /// Fails while some node may run a binary that would let every player in.
    pub(super) fn check_worlds_can_close(&self) -> Result<(), Error> {
        let (live, needed) = (self.directory.revision(), Features::SINCE.closed_worlds);
        match Features::at(live).closed_worlds {
            true => Ok(()),
            false => Err(ErrorCode::Unavailable.because(format!(
                "a world cannot be closed to players before revision {needed}, and the cluster is at \
                 {live}; it rises once every node runs a new enough binary, without --max-revision. \
                 Until then a fork needs --open"
            ))),
        }
    }

    /// Adds to a world's description whether it is closed, and who its testers are.
    pub(super) fn with_access(&self, world: WorldId, mut description: Json) -> Json {
        let testers = directory::testers(self.directory.tables(), world);
        description["closed"] = json!(testers.is_some());
        description["testers"] = testers.iter().flatten().map(Identity::to_string).collect();
        description
    }

    /// Disconnects the players of the worlds that have been closed to them since that snapshot. A player
    /// whose token names the world is among them, and is let in again when their client reconnects.
    pub(super) fn expel_from_closed_worlds(&mut self, before: &DirectorySnapshot) {
        let newly_closed = |&world: &WorldId| {
            let testers = directory::testers(self.directory.tables(), world)?;
            let earlier = directory::testers(before.tables(), world);
            let is_narrower = earlier.is_none_or(|all| all.iter().any(|it| !testers.contains(it)));
            is_narrower.then_some((world, testers))
        };
        for (world, testers) in Vec::from_iter(self.routes.by_world.keys().filter_map(newly_closed))
        {
            let error = ErrorCode::Unavailable.because("this world has been closed to players");
            let may_stay = |it: Identity| it.is_owner() || testers.binary_search(&it).is_ok();
            self.close_all(world, &error, |it| !it.identity().is_some_and(may_stay));
        }
    }
}
