//! What requests need to know of the worlds that are closed to players.

use reprise_actor::CLOSED_ELSEWHERE;
use reprise_directory as directory;
use reprise_types::{Error, ErrorCode, Features, Identity, WorldId};
use serde_json::{Value as Json, json};

use crate::{Api, PendingRequest};

impl Api<'_> {
    /// Fails while some node may run a binary that would let every player in.
    pub(crate) fn check_worlds_can_close(&self) -> Result<(), Error> {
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

    /// Fails for a player, if only a peer has told this node that the world is closed.
    pub(crate) fn check_not_closed_elsewhere(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
    ) -> Result<(), Error> {
        let is_closed = (self.host.route(world).status()).is_some_and(|it| it.is_closed_elsewhere);
        match is_closed && !pending.caller.is_owner() && pending.unchecked.is_some() {
            true => Err(ErrorCode::Unavailable.because(CLOSED_ELSEWHERE)),
            false => Ok(()),
        }
    }

    /// Adds to a world's description whether it is closed, and who its testers are.
    pub(crate) fn with_access(&self, world: WorldId, mut description: Json) -> Json {
        let testers = directory::testers(self.directory.tables(), world);
        description["closed"] = json!(testers.is_some());
        description["testers"] = testers.iter().flatten().map(Identity::to_string).collect();
        description
    }
}
