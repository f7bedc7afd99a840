//! The owner's word that a machine or some data is gone. It goes by this node's directory snapshot as it stands,
//! since the directory may be among the worlds that are waiting for it.

use reprise_actor::survey::DIRECTORY_NAME;
use reprise_actor::{Effect, Loss, RecoveryRequest, ReplicatorEvent, Ticket, ToReplicator};
use reprise_directory as directory;
use reprise_types::{ErrorCode, WorldId};
use serde_json::{Value as Json, json};

use crate::Api;
use crate::steps::Stepped;
use crate::{PendingRequest, Step, Wait};

impl Api<'_> {
    pub(crate) fn report_loss(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        request: &RecoveryRequest,
    ) -> Stepped {
        let loss = match request {
            RecoveryRequest::Lost { name, id, disks } => {
                let unknown = || format!("no node named `{name:.64}` has joined");
                let named = || {
                    self.directory
                        .members(&self.process.config)
                        .find(|it| it.name == *name)
                };
                let node = id.or_else(|| Some(named()?.id));
                let node = node.ok_or_else(|| ErrorCode::UnknownNode.because(unknown()))?;
                Loss::Node(node, disks.clone())
            }
            &RecoveryRequest::Init { replace } => {
                return self.ask_replicator(ToReplicator::Init { ticket, replace });
            }
            RecoveryRequest::Survey => return self.ask_replicator(ToReplicator::Survey(ticket)),
            &RecoveryRequest::AcceptClock(time) => {
                return self.ask_replicator(ToReplicator::AcceptClock(ticket, time));
            }
            &RecoveryRequest::AcceptLoss(world, last, horizon) => {
                Loss::Accepted(world, last, horizon)
            }
            &RecoveryRequest::Archived(world, entry) => Loss::Archived(world, entry),
            &RecoveryRequest::CutBack(world, last) => Loss::CutBack(world, last),
            &RecoveryRequest::Fence(is_up) => match self.listed_world(pending) {
                // Only a snapshot that is up to date can say that there is no such world.
                Err(_) if !self.knows_the_fleet(pending) => {
                    return Ok(self.await_fleet(ticket, pending));
                }
                row => Loss::Fence(row?.id, is_up),
            },
        };
        self.ask_replicator(ToReplicator::Loss(ticket, loss))
    }

    fn ask_replicator(&mut self, message: ToReplicator) -> Stepped {
        let event = ReplicatorEvent::Local(WorldId::DIRECTORY, message);
        self.effects.push(Effect::Replicator(event));
        Ok(Step::Wait(Wait::Result))
    }

    pub(crate) fn describe_loss(&self, worlds: &[WorldId]) -> Json {
        let name = |&id| match directory::world(self.directory.tables(), id) {
            Some(row) => row.name,
            None if id == WorldId::DIRECTORY => DIRECTORY_NAME.to_owned(),
            None => format!("(world {id})"),
        };
        let nodes = (self.directory.members(&self.process.config))
            .map(|it| json!({"id": it.id, "name": it.name, "url": it.url}));
        json!({"worlds": worlds.iter().map(name).collect::<Json>(), "nodes": nodes.collect::<Json>()})
    }
}
