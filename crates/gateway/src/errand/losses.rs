//! The owner's word that a machine or some data is gone. It goes by this node's listing as it stands,
//! since the directory may be among the worlds that are waiting for it.

use std::collections::BTreeSet;

use reprise_actor::{Effect, Loss, Member, RecoveryRequest, ReplicatorEvent, Ticket, ToReplicator};
use reprise_types::{ErrorCode, NodeId, WorldId};
use reprise_world::directory;
use serde_json::{Value as Json, json};

use super::steps::Stepped;
use super::{Errand, Step, Wait};
use crate::Gateway;

impl Gateway {
    pub(super) fn report_loss(
        &mut self,
        ticket: Ticket,
        errand: &Errand,
        request: &RecoveryRequest,
    ) -> Stepped {
        let world = || self.listed_world(errand).map(|row| row.id);
        let loss = match request {
            RecoveryRequest::Lost { name, id } => {
                let unknown = || format!("no node named `{name:.64}` has joined");
                let member = self.members().find(|member| member.name == *name);
                let node = member.map(|member| member.id).or(*id);
                Loss::Node(node.ok_or_else(|| ErrorCode::UnknownNode.because(unknown()))?)
            }
            RecoveryRequest::AcceptLoss if errand.name.is_empty() => Loss::Accepted(None),
            RecoveryRequest::AcceptLoss => Loss::Accepted(Some(world()?)),
            &RecoveryRequest::Fence(is_up) => Loss::Fence(world()?, is_up),
        };
        let event = ReplicatorEvent::Local(WorldId::DIRECTORY, ToReplicator::Loss(ticket, loss));
        self.effects.push(Effect::Replicator(event));
        Ok(Step::Wait(Wait::Result))
    }

    pub(super) fn describe_loss(&self, worlds: &[WorldId]) -> Json {
        let name = |&id| match directory::world(self.listing.tables(), id) {
            Some(row) => row.name,
            None if id == WorldId::DIRECTORY => "(the directory)".to_owned(),
            None => format!("(world {id})"),
        };
        let nodes = self
            .members()
            .map(|it| json!({"id": it.id, "name": it.name, "url": it.url}));
        json!({"worlds": worlds.iter().map(name).collect::<Json>(), "nodes": nodes.collect::<Json>()})
    }

    fn members(&self) -> impl Iterator<Item = Member> {
        let config = &self.process.config;
        let listed = directory::nodes(self.listing.tables()).map(|row| row.id);
        let ids: BTreeSet<NodeId> = listed
            .chain(config.founders.iter().map(|it| it.id))
            .collect();
        ids.into_iter()
            .filter_map(|id| self.listing.member(id, config))
    }
}
