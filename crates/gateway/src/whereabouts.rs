//! Telling clients which nodes serve their world, and the directory when this one does.

use rand::Rng;
use rand::seq::IndexedRandom;
use reprise_actor::{DirectorySnapshot, GatewayId};
use reprise_directory as directory;
use reprise_types::input::{Action, Input, Keyed};
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Error, ErrorCode, Identity, WorldId};

use super::Gateway;

impl Gateway {
    pub(super) fn on_listed(&mut self, directory: DirectorySnapshot) {
        let Some(old) = self.directory.update(directory) else {
            return;
        };
        self.arrivals.note(&old, &self.directory, self.now);
        self.routes.may_have_deleted = true;
        self.expel_revoked(&old);
        self.expel_from_closed_worlds(&old);
        let process = self.process.clone();
        for world in self.routes.by_world.keys().copied().collect::<Vec<_>>() {
            let urls = self.directory.urls(world, &process.config);
            if !urls.is_empty() && urls != old.urls(world, &process.config) {
                self.tell_players(world, &ServerMessage::Nodes(urls));
            }
        }
        self.keep_sweeping();
    }

    fn tell_players(&mut self, world: WorldId, message: &ServerMessage) {
        for slot in self.players_of(world) {
            self.say(slot, message);
        }
    }

    /// Turns away a client that has come to a node without a copy of its world.
    pub(super) fn send_elsewhere(&mut self, slot: usize, world: WorldId) {
        reached("node: a client is sent to the nodes that hold its world");
        let urls = self.directory.urls(world, &self.process.config);
        self.say(slot, &ServerMessage::Nodes(urls));
        let error = ErrorCode::Unavailable.because("this node has no copy of that world");
        self.close(slot, error);
    }

    /// Where to send a request about a world of which this node has no copy.
    pub(super) fn any_holder(&mut self, world: WorldId) -> Option<String> {
        let servers = self.directory.servers(world);
        let (up, down): (Vec<_>, Vec<_>) = servers.partition(|&node| self.directory.is_up(node));
        let node = *(up.choose(&mut self.random)).or(down.first())?;
        Some(self.directory.member(node, &self.process.config)?.url)
    }

    /// For a client that a confined reader cannot sign in. Returns what to close its connection with.
    pub(super) fn name_voters(&mut self, slot: usize, world: Option<WorldId>) -> Error {
        let urls = self.voters_urls(world);
        if !urls.is_empty() {
            self.say(slot, &ServerMessage::Nodes(urls));
        }
        ErrorCode::Unavailable.because("this reader issues no tokens; sign in at a node that votes")
    }

    /// Where to send a request that is beyond a confined reader.
    pub(super) fn any_voter(&mut self, world: Option<WorldId>) -> Result<String, Error> {
        let url = self.voters_urls(world).choose(&mut self.random).cloned();
        url.ok_or_else(|| ErrorCode::Unavailable.because("that takes a node that votes"))
    }

    /// Those of a world, or else of the directory.
    fn voters_urls(&self, world: Option<WorldId>) -> Vec<String> {
        let placement =
            directory::placement(self.directory.tables(), world.unwrap_or(WorldId::DIRECTORY));
        let voters = placement.map(|it| it.seating.voters).unwrap_or_default();
        let any_is_up = voters.iter().any(|&it| self.directory.is_up(it));
        let voters = (voters.into_iter()).filter(|&it| self.directory.is_up(it) || !any_is_up);
        let members = voters.filter_map(|it| self.directory.member(it, &self.process.config));
        members.map(|it| it.url).collect()
    }

    /// One gateway speaks for the node. Returns whether any of its read copies is not yet listed
    /// as ready.
    pub(super) fn sweep_readiness(&mut self) -> bool {
        if self.id != GatewayId(0) {
            return false;
        }
        let node = self.process.config.node;
        let copies = directory::copies_on(self.directory.tables(), node).into_iter();
        let unready = copies.filter(|copy| copy.is_read_copy && !copy.is_ready);
        let worlds: Vec<_> = unready.map(|copy| copy.world).collect();

        for &world in &worlds {
            if self.routes.get(world).refusal().is_none() {
                let ticket = self.issue_ticket(0);
                let input = Input::Keyed(Box::new(Keyed {
                    origin: self.origin(ticket),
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
