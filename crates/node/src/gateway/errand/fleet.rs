//! The owner's requests about nodes and read copies, which are the directory's business.
//!
//! Each brings this node's directory up to date, has its change logged if it has one, and answers
//! with the list as it then stands.

use reprise_types::input::{Action, Invocation};
use reprise_types::{Error, ErrorCode, NodeId, Type, WorldId};
use reprise_world::directory;
use serde_json::{Value as Json, json};

use super::steps::Stepped;
use super::{Errand, Step, Wait};
use crate::Member;
use crate::gateway::{FleetRequest, Gateway, Ticket, unknown_world};

impl Gateway {
    pub(super) fn manage(
        &mut self,
        ticket: Ticket,
        errand: &Errand,
        request: &FleetRequest,
    ) -> Stepped {
        if errand.synced.is_none() {
            return Ok(self.sync(WorldId::DIRECTORY, ticket));
        }
        let is_logged = matches!(errand.wait, Wait::Answer { .. });
        if !is_logged && let Some(change) = self.change_for(request, &errand.name)? {
            let change = Action::Invoke(change);
            return self.propose(WorldId::DIRECTORY, ticket, errand, change, Type::UNIT);
        }
        Ok(Step::Respond(match request {
            FleetRequest::Nodes | FleetRequest::Join(_) | FleetRequest::Retire(_) => {
                self.list_nodes()
            }
            _ => self.list_copies(self.listed_world(&errand.name)?),
        }))
    }

    fn change_for(&self, request: &FleetRequest, world: &str) -> Result<Option<Invocation>, Error> {
        let listed = |name: &str| {
            let message = format!("no node named `{name:.64}` has joined");
            (self.joined_node(name)?).ok_or(ErrorCode::UnknownNode.because(message))
        };
        Ok(match request {
            FleetRequest::Nodes | FleetRequest::Copies => None,
            FleetRequest::Join(newcomer) => {
                self.joined_node(&newcomer.name)?;
                Some(directory::join(newcomer))
            }
            FleetRequest::Retire(node) => Some(directory::retire(listed(node)?)),
            FleetRequest::AddCopy(node) => Some(directory::add_copy(
                self.listed_world(world)?,
                listed(node)?,
            )),
            FleetRequest::RemoveCopy(node) => Some(directory::remove_copy(
                self.listed_world(world)?,
                listed(node)?,
            )),
        })
    }

    fn listed_world(&self, name: &str) -> Result<WorldId, Error> {
        self.listing.world(name).ok_or_else(|| unknown_world(name))
    }

    /// Fails for a founder, about which nothing can be changed.
    fn joined_node(&self, name: &str) -> Result<Option<NodeId>, Error> {
        let config = &self.process.config;
        match self.listing.members(config).find(|it| it.name == name) {
            Some(member) if config.is_voter(member.id) => Err(ErrorCode::Malformed.because(
                format!("node `{name}` founded the cluster, and votes in every world"),
            )),
            member => Ok(member.map(|member| member.id)),
        }
    }

    fn list_nodes(&self) -> Json {
        let config = &self.process.config;
        let describe = |it: Member| {
            let votes = config.is_voter(it.id);
            json!({"id": it.id, "name": it.name, "url": it.url, "peer": it.peer, "votes": votes})
        };
        json!({"nodes": self.listing.members(config).map(describe).collect::<Json>()})
    }

    fn list_copies(&self, world: WorldId) -> Json {
        let config = &self.process.config;
        let read_copies = directory::copies_of(self.listing.tables(), world);
        let read_copies = read_copies.iter().map(|copy| (copy.node, copy.is_ready));
        let copies = config.voters().map(|node| (node, true)).chain(read_copies);

        let describe = |(node, is_ready)| {
            let (Member { name, url, .. }, votes) =
                (self.listing.member(node, config)?, config.is_voter(node));
            Some(json!({"node": name, "url": url, "votes": votes, "ready": is_ready}))
        };
        json!({"copies": copies.filter_map(describe).collect::<Json>()})
    }
}
