//! Ceasing to build on what a copy said, once it has been found wrong.

use reprise_actor::{DirectorySnapshot, Done, StateGeneration, ToGateway, ToReplicator};
use reprise_api::Route;
use reprise_directory as directory;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Identity, WorldId};

use super::{Gateway, WorldRoutes};

/// Which of the directory's states the gateway believes.
#[derive(Default)]
pub(super) struct Trust {
    /// The one that it last heard a directory snapshot from.
    listed_by: StateGeneration,
    /// The last that has been given up.
    withdrawn: Option<StateGeneration>,
}

impl Trust {
    /// Why the directory snapshot may lack a world that the gateway has been told of, if it may.
    pub(super) fn directory_lag(&self, routes: &mut WorldRoutes) -> Option<Error> {
        self.withdrawn?;
        routes.get(WorldId::DIRECTORY).refusal()
    }
}

impl Gateway {
    /// What it takes the directory to say.
    pub fn directory(&self) -> &DirectorySnapshot {
        &self.directory
    }

    /// Each of these clients comes back, and is not allowed to resume.
    pub(super) fn on_invalidate_views(&mut self, world: WorldId) {
        let error = "a copy that may have served this view was found wrong; reconnect";
        for slot in self.players_of(world) {
            if self.connections[slot].player().view.is_resumed {
                reached("node: a resumed view is doubted");
                self.close(slot, ErrorCode::Unavailable.because(error));
            }
        }
    }

    /// Goes back to the `agreed` directory snapshot, and undoes what it has begun by a later one.
    pub(super) fn on_withdrawn(&mut self, state: StateGeneration, agreed: DirectorySnapshot) {
        self.trust.withdrawn = Some(state);
        if self.trust.listed_by > state {
            return;
        }
        reached("node: a gateway goes back to the agreed listing");
        let wrong = std::mem::replace(&mut self.directory, agreed);
        self.with_api(|api| api.unsync_requests());
        self.leases.doubt();
        self.expel_from_closed_worlds(&wrong, &self.directory.changed_worlds(&wrong));

        let name = |directory: &DirectorySnapshot, id| {
            directory::world(directory.tables(), id).map(|it| it.name)
        };
        let grant = |directory: &DirectorySnapshot, it: Identity| {
            directory::grant_to(directory.tables(), it)
        };
        let doubtful = self.connections.iter().filter(|(_, it)| {
            (it.world()).is_some_and(|it| name(&wrong, it) != name(&self.directory, it))
                || (it.identity()).is_some_and(|it| grant(&wrong, it) != grant(&self.directory, it))
        });
        for slot in doubtful.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let error = "this node's directory was found wrong; reconnect";
            self.close(slot, ErrorCode::Unavailable.because(error));
        }
    }

    /// Whether to act on news of the directory. A state's last words may come after its withdrawal.
    pub(super) fn heeds(&mut self, news: &ToGateway) -> bool {
        let speaker = self
            .routes
            .get(WorldId::DIRECTORY)
            .catalog_version
            .generation;
        let is_withdrawn = Some(speaker) <= self.trust.withdrawn;
        match *news {
            ToGateway::Listed(_) | ToGateway::Advanced(_) if is_withdrawn => return false,
            ToGateway::Done(ticket, Done::Synced(_)) if is_withdrawn => {
                self.tell_replicator(WorldId::DIRECTORY, ToReplicator::Sync(ticket));
                return false;
            }
            ToGateway::Listed(_) => self.trust.listed_by = speaker,
            _ => {}
        }
        true
    }
}
