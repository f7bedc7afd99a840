//! Telling clients which nodes serve their world, and the directory when this one does.

use std::collections::BTreeSet;

use rand::Rng;
use reprise_actor::{DirectorySnapshot, GatewayId};
use reprise_api::Route;
use reprise_directory::{self as directory, ChangeTracker};
use reprise_types::input::{Action, Input, Keyed};
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Error, ErrorCode, Identity, WorldId};

use super::Gateway;

/// This node's read copies that the directory does not list as ready.
#[derive(Default)]
pub(super) struct UnreadyCopies {
    worlds: BTreeSet<WorldId>,
    directory: ChangeTracker,
}

impl Gateway {
    pub(super) fn on_listed(&mut self, directory: DirectorySnapshot) {
        let Some(old) = self.directory.update(directory) else {
            return;
        };
        self.requests.on_listed(&old, &self.directory, self.now);
        self.routes.may_have_deleted = true;
        self.expel_revoked(&old);
        self.locate_spares();
        let (process, changed) = (self.process.clone(), self.directory.changed_worlds(&old));
        let routed = changed
            .iter()
            .filter(|it| self.routes.by_world.contains_key(it));
        let mut changed = BTreeSet::from_iter(routed.copied());
        self.expel_from_closed_worlds(&old, &changed);
        if directory::have_nodes_changed(old.tables(), self.directory.tables()) {
            changed.extend(self.routes.by_world.keys());
        }
        self.routes.unswept.extend(&changed);
        for world in changed {
            let urls = self.directory.urls_for_players(world, &process.config);
            if !urls.is_empty() && urls != old.urls_for_players(world, &process.config) {
                self.tell_players(world, urls);
            }
        }
        self.keep_sweeping();
    }

    fn tell_players(&mut self, world: WorldId, urls: Vec<String>) {
        let owners = self
            .directory
            .urls_for(Identity::OWNER, world, &self.process.config);
        let [owners, others] = [owners, urls].map(ServerMessage::Nodes);
        for slot in self.players_of(world) {
            let is_owner = self.connections[slot]
                .identity()
                .is_some_and(Identity::is_owner);
            self.say(slot, if is_owner { &owners } else { &others });
        }
    }

    /// Turns away a client that has come to a node without a copy of its world.
    pub(super) fn send_elsewhere(&mut self, slot: usize, world: WorldId) {
        reached("node: a client is sent to the nodes that hold its world");
        let client = self.connections[slot].identity().expect("it said hello");
        let urls = self.directory.urls_for(client, world, &self.process.config);
        self.say(slot, &ServerMessage::Nodes(urls));
        let error = ErrorCode::Unavailable.because("this node has no copy of that world");
        self.close(slot, error);
    }

    /// For a client that a confined reader cannot sign in. Returns what to close its connection with.
    pub(super) fn name_voters(&mut self, slot: usize, world: Option<WorldId>) -> Error {
        let urls = self.directory.voters_urls(world, &self.process.config);
        if !urls.is_empty() {
            self.say(slot, &ServerMessage::Nodes(urls));
        }
        ErrorCode::Unavailable.because("this reader issues no tokens; sign in at a node that votes")
    }

    /// One gateway speaks for the node. Returns whether any of its read copies is not yet listed
    /// as ready.
    pub(super) fn sweep_readiness(&mut self) -> bool {
        if self.id != GatewayId(0) {
            return false;
        }
        let node = self.process.config.node;
        let (unready, tables) = (&mut self.unready, self.directory.tables());
        unready.worlds.extend(unready.directory.advance(tables));
        unready.worlds.retain(|&it| {
            directory::copy(tables, it, node).is_some_and(|it| it.is_read_copy && !it.is_ready)
        });
        let worlds = unready.worlds.clone();

        for &world in &worlds {
            if self.routes.get(world).refusal().is_none() {
                let ticket = self.issue_ticket(0);
                let input = Input::Keyed(Box::new(Keyed {
                    origin: self.process.origin(ticket),
                    caller: Identity::OWNER,
                    key: self.random.random(),
                    action: Action::Invoke(directory::calls::mark_ready(world, node)),
                }));
                self.routes
                    .get(WorldId::DIRECTORY)
                    .proposals
                    .push(input.into());
            }
        }
        !worlds.is_empty()
    }
}
