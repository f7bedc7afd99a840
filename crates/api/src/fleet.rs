//! The owner's requests about nodes, worlds and copies, which are the directory's business.
//!
//! Each brings this node's directory up to date, has its change logged if it has one, and answers
//! with the list as it then stands.

use rand::Rng;
use reprise_actor::{FleetRequest, RequestKind, Ticket, ToReplicator};
use reprise_directory::{
    self as directory, CopyRow, Newcomer, NodeRow, Placement, WorldRow, calls,
};
use reprise_types::input::{Action, Invocation};
use reprise_types::{Error, ErrorCode, NodeId, Type, WorldId, WorldNonce};
use serde_json::{Value as Json, json};

use crate::Api;
use crate::steps::Stepped;
use crate::{PendingRequest, Step, Wait};

impl Api<'_> {
    pub(crate) fn manage(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        request: &FleetRequest,
    ) -> Stepped {
        if matches!(request, FleetRequest::Join(newcomer, _) if self.may_readmit(pending, newcomer))
        {
            let mut answer = self.list_nodes();
            answer["as_of"] = json!(self.directory.stamp());
            return Ok(Step::Respond(answer));
        }
        if !self.knows_the_fleet(pending) {
            return match self.unsynced_match_creation(pending) {
                Some(it) => self.propose(WorldId::DIRECTORY, ticket, pending, it, Type::UNIT),
                None => Ok(self.await_fleet(ticket, pending)),
            };
        }
        let is_logged = matches!(pending.wait, Wait::Answer { .. } | Wait::Start(_));
        if !is_logged && let Some(change) = self.change_for(request, pending)? {
            let change = Action::Invoke(change);
            return self.propose(WorldId::DIRECTORY, ticket, pending, change, Type::UNIT);
        }
        Ok(Step::Respond(match request {
            FleetRequest::Nodes
            | FleetRequest::Join(..)
            | FleetRequest::Drain(..)
            | FleetRequest::DrainById(..)
            | FleetRequest::RetireById(_)
            | FleetRequest::Retire(_) => self.list_nodes(),
            FleetRequest::Worlds => self.list_worlds(),
            FleetRequest::CreateWorld
            | FleetRequest::CreateWorldFor(_)
            | FleetRequest::CreateClosedWorld { .. }
            | FleetRequest::Fill { .. }
            | FleetRequest::ForceWorld(_)
                if is_logged =>
            {
                return self.await_start(ticket, pending);
            }
            FleetRequest::CreateWorld
            | FleetRequest::CreateWorldFor(_)
            | FleetRequest::CreateClosedWorld { .. }
            | FleetRequest::ForceWorld(_)
            | FleetRequest::Fill { .. }
            | FleetRequest::SetTemplate(_)
            | FleetRequest::AdoptMatch(_)
            | FleetRequest::SetAccess(_) => self.describe_world(&self.listed_world(pending)?),
            FleetRequest::CreateMatch(key) => return self.await_match(ticket, pending, key),
            FleetRequest::DeleteWorld { .. } => unreachable!("a deletion has steps of its own"),
            FleetRequest::Copies | FleetRequest::AddCopy(_) | FleetRequest::RemoveCopy(_) => {
                self.list_copies(&self.listed_world(pending)?)
            }
        }))
    }

    /// A world may have been placed on machines that were already gone, so its row is not enough.
    fn await_start(&mut self, ticket: Ticket, pending: &PendingRequest) -> Stepped {
        let row = self.created_world(pending)?;
        let Placement {
            seating, weight, ..
        } = self.placement(row.id);
        // Only a world that has served is seen to work. Its size may have been announced by its creator.
        let has_served = seating.index > 0 || weight.work_us_per_s > 0;
        // A match's copies say that it has started only once it can be entered, and its restore comes after this.
        let is_restored_match =
            matches!(pending.kind, RequestKind::Fleet(FleetRequest::Fill { .. }))
                && directory::match_of(self.directory.tables(), row.id).is_some();
        if has_served || is_restored_match {
            return Ok(Step::Respond(self.describe_world(&row)));
        }
        if self.now.since(pending.began_at) >= self.process.config.tuning.request_timeout {
            let (name, voters) = (&row.name, self.names(seating.voters));
            return Err(ErrorCode::Unknown.because(format!(
                "`{name}` is listed, but has not been seen to start on {voters}. If it is new, and two of \
                 those are gone for good, run `reprise node lost` for each, then \
                 `reprise world delete --force {name}`, and create it again"
            )));
        }
        self.tell_replicator(row.id, ToReplicator::AwaitStart(ticket));
        Ok(Step::Wait(Wait::Start(row.id)))
    }

    pub(crate) fn on_started(&mut self, pending: &PendingRequest) {
        let answer = match &pending.kind {
            RequestKind::Fleet(FleetRequest::CreateMatch(key)) => self.describe_match(pending, key),
            _ => self
                .created_world(pending)
                .map(|row| self.describe_world(&row)),
        };
        self.respond(pending.requester, answer);
    }

    /// It may have been deleted during the wait, and its name given to another.
    fn created_world(&self, pending: &PendingRequest) -> Result<WorldRow, Error> {
        let row = self.listed_world(pending)?;
        match pending.wait {
            Wait::Start(world) if world != row.id => Err(pending.unknown_world()),
            _ => Ok(row),
        }
    }

    /// A node that has lost its disk asks for its id again, and the directory may be waiting for that
    /// very node. So any directory snapshot must do, though the name may have another id by now. The answer says
    /// how old the directory snapshot is, and the node goes on asking.
    fn may_readmit(&mut self, pending: &PendingRequest, newcomer: &Newcomer) -> bool {
        let listed = directory::find_node(self.directory.tables(), &newcomer.name);
        listed.is_some_and(|row| (&row.url, &row.peer) == (&newcomer.url, &newcomer.peer))
            && !matches!(pending.wait, Wait::Answer { .. })
            && self.host.route(WorldId::DIRECTORY).refusal().is_some()
    }

    /// A new cluster's fleet controller lists the founders a moment after it is elected.
    pub(crate) fn knows_the_fleet(&self, pending: &PendingRequest) -> bool {
        pending.synced.is_some() && directory::is_founded(self.directory.tables())
    }

    /// Another sync straight after the last would only spin.
    pub(crate) fn await_fleet(&mut self, ticket: Ticket, pending: &PendingRequest) -> Step {
        match pending.wait {
            Wait::Sync(_) => Step::Wait(Wait::Founding),
            _ => self.sync(WorldId::DIRECTORY, ticket),
        }
    }

    /// The directory has said no. If the world or the node has gone since the request was checked, the
    /// answer is the one that it would have had a moment later.
    pub(crate) fn explain_refusal(&mut self, pending: &PendingRequest, reason: String) -> Error {
        let checked_again = match &pending.kind {
            RequestKind::Fleet(request) => self.change_for(request, pending).err(),
            _ => None,
        };
        let codes = [
            (directory::CRAMMED, ErrorCode::TooLarge),
            (directory::SUPERSEDED, ErrorCode::Superseded),
            (directory::PENDING, ErrorCode::Superseded),
            (directory::NOT_COVERED, ErrorCode::Forbidden),
        ];
        let code = codes.into_iter().find(|it| reason.ends_with(it.0));
        let code = code.map_or(ErrorCode::Malformed, |it| it.1);
        checked_again.unwrap_or_else(|| code.because(reason))
    }

    fn change_for(
        &mut self,
        request: &FleetRequest,
        pending: &PendingRequest,
    ) -> Result<Option<Invocation>, Error> {
        let nonce = self.random.random();
        let id = || self.listed_world(pending).map(|row| row.id);
        // The restore that holds the fence may have read the world's terms already, and would not pass these on.
        if matches!(
            request,
            FleetRequest::SetAccess(_) | FleetRequest::SetTemplate(_)
        ) && directory::fence_of(self.directory.tables(), id()?).is_some()
        {
            return Err(ErrorCode::Unavailable.because("a restore is replacing that world"));
        }
        Ok(Some(match request {
            FleetRequest::Nodes
            | FleetRequest::Worlds
            | FleetRequest::Copies
            | FleetRequest::DeleteWorld { .. } => return Ok(None),
            FleetRequest::CreateWorld
            | FleetRequest::CreateWorldFor(_)
            | FleetRequest::CreateClosedWorld { .. }
            | FleetRequest::ForceWorld(_)
                if pending.nonce.is_some() =>
            {
                return Ok(None);
            }
            FleetRequest::Join(newcomer, retirements) => {
                let listed = directory::retirements(self.directory.tables());
                calls::join(newcomer, retirements.unwrap_or(listed))
            }
            FleetRequest::Drain(node, is_on) => calls::drain(self.listed_node(node)?, *is_on),
            FleetRequest::Retire(node) => calls::retire(self.listed_node(node)?),
            &FleetRequest::DrainById(node, is_on) => calls::drain(self.still_listed(node)?, is_on),
            &FleetRequest::RetireById(node) => calls::retire(self.still_listed(node)?),
            FleetRequest::CreateWorld => self.creation(pending, nonce, 0),
            &FleetRequest::CreateWorldFor(bytes) => {
                let bytes = bytes.min(self.quota_to_come(pending)?);
                self.creation(pending, nonce, bytes)
            }
            &FleetRequest::ForceWorld(bytes) => {
                let bytes = bytes.min(self.quota_to_come(pending)?);
                calls::force_world(&pending.name, nonce, bytes, &self.process.lost_disks.all())
            }
            &FleetRequest::CreateClosedWorld { bytes, is_forced } => {
                self.check_worlds_can_close()?;
                let bytes = bytes.min(self.quota_to_come(pending)?);
                let world = (&*pending.name, nonce, pending.caller);
                calls::create_closed_world(world, bytes, &self.process.lost_disks.all(), is_forced)
            }
            &FleetRequest::Fill {
                source,
                bytes,
                is_forced,
            } => self.filling(pending, source, bytes, is_forced, nonce)?,
            FleetRequest::SetAccess(testers) => {
                let world = id()?;
                if testers.is_none() && directory::testers(self.directory.tables(), world).is_none()
                {
                    return Ok(None);
                }
                self.check_worlds_can_close()?;
                directory::set_access(world, testers.clone())
            }
            FleetRequest::SetTemplate(terms) => self.template_change(pending, terms.clone())?,
            FleetRequest::AdoptMatch(terms) => self.match_adoption(pending, terms)?,
            FleetRequest::CreateMatch(key) => return self.match_creation(pending, key, nonce),
            FleetRequest::AddCopy(node) => calls::add_copy(id()?, self.listed_node(node)?),
            FleetRequest::RemoveCopy(node) => self.removal(id()?, node)?,
        }))
    }

    pub(crate) fn creation(&self, pending: &PendingRequest, nonce: u64, bytes: u64) -> Invocation {
        let lost = self.process.lost_disks.all();
        calls::create_world_for(&pending.name, nonce, pending.caller, bytes, &lost)
    }

    fn removal(&self, world: WorldId, name: &str) -> Result<Invocation, Error> {
        let node = self.listed_node(name)?;
        match directory::copy(self.directory.tables(), world, node) {
            Some(copy) if !copy.is_read_copy && self.placement(world).involves(node) => {
                let problem = format!("node `{name}` votes in that world; drain the node instead");
                Err(ErrorCode::Malformed.because(problem))
            }
            _ => Ok(calls::remove_copy(world, node)),
        }
    }

    fn listed_node(&self, name: &str) -> Result<NodeId, Error> {
        let row = directory::find_node(self.directory.tables(), name);
        let unknown = || format!("no node named `{name:.64}` has joined");
        Ok(row
            .ok_or_else(|| ErrorCode::UnknownNode.because(unknown()))?
            .id)
    }

    fn still_listed(&self, node: NodeId) -> Result<NodeId, Error> {
        let unknown = || ErrorCode::UnknownNode.because(format!("node {node} is not listed"));
        let row = directory::node(self.directory.tables(), node);
        row.map(|it| it.id).ok_or_else(unknown)
    }

    pub(crate) fn placement(&self, world: WorldId) -> Placement {
        directory::placement(self.directory.tables(), world).unwrap_or_default()
    }

    fn names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Json {
        let name = |node| self.directory.name(node, &self.process.config);
        nodes.into_iter().map(name).collect()
    }

    fn list_nodes(&self) -> Json {
        let tables = self.directory.tables();
        let directory_voters = self.placement(WorldId::DIRECTORY).seating.voters;
        let describe = |row: NodeRow| {
            let weight = directory::burden(tables, row.id).weight;
            let member = self.directory.member(row.id, &self.process.config)?;
            Some(json!({
                "id": row.id,
                "name": row.name,
                "url": member.url,
                "peer": row.peer,
                "duty": row.duty,
                "zone": row.sighting.machine.zone,
                "revision": row.sighting.machine.revision,
                "up": row.sighting.is_up,
                "draining": row.is_draining,
                "directory": directory_voters.contains(&row.id),
                "copies": directory::copies_on(tables, row.id).len(),
                "votes": directory::votes_of(tables, row.id).len(),
                "memory_bytes": row.sighting.machine.memory_bytes,
                "used_bytes": weight.bytes,
                "work_us_per_s": weight.work_us_per_s,
            }))
        };
        json!({
            "nodes": directory::nodes(tables).filter_map(describe).collect::<Json>(),
            "retirements": directory::retirements(tables),
        })
    }

    fn list_worlds(&self) -> Json {
        let worlds = directory::worlds(self.directory.tables());
        let pending = directory::pending_names(self.directory.tables());
        json!({
            "worlds": worlds.map(|row| self.describe_world(&row)).collect::<Json>(),
            "pending": pending.map(|it| it.name).collect::<Json>(),
            "directory": self.describe_seats(WorldId::DIRECTORY),
        })
    }

    fn describe_seats(&self, world: WorldId) -> Json {
        let placement = self.placement(world);
        let voters = placement.seating.voters.iter().copied();
        json!({
            "id": world,
            "voters": self.names(voters.clone()),
            "joining": self.names(placement.joiners()),
            "leaving": self.names(voters.filter(|it| !placement.goal.contains(it))),
        })
    }

    fn describe_world(&self, row: &WorldRow) -> Json {
        let placement = self.placement(row.id);
        let copies = directory::copies_of(self.directory.tables(), row.id);
        let read_copies = copies.iter().filter(|copy| copy.is_read_copy);
        let seats = self.describe_seats(row.id);
        let description = json!({
            "id": row.id,
            "name": row.name,
            "nonce": WorldNonce(row.nonce).to_string(),
            "voters": seats["voters"],
            "joining": seats["joining"],
            "leaving": seats["leaving"],
            "read_copies": self.names(read_copies.map(|copy| copy.node)),
            "bytes": placement.weight.bytes,
            "work_us_per_s": placement.weight.work_us_per_s,
        });
        self.with_match_terms(row.id, self.with_access(row.id, description))
    }

    fn list_copies(&self, row: &WorldRow) -> Json {
        let world = row.id;
        let voters = self.placement(world).seating.voters;
        let describe = |copy: CopyRow| {
            let member = self.directory.member(copy.node, &self.process.config)?;
            let (votes, ready) = (voters.contains(&copy.node), copy.is_ready);
            Some(json!({
                "node": member.name,
                "url": member.url,
                "votes": votes,
                "ready": ready,
                "read_copy": copy.is_read_copy,
            }))
        };
        let copies = directory::copies_of(self.directory.tables(), world).into_iter();
        let departure = directory::departure(self.directory.tables(), world);
        let description = json!({
            "id": row.id,
            "nonce": WorldNonce(row.nonce).to_string(),
            "departed": departure.map(|it| self.directory.name(it.node, &self.process.config)),
            "copies": copies.filter_map(describe).collect::<Json>(),
            "quota_bytes": directory::quota(self.directory.tables(), &row.name),
        });
        self.with_match_terms(world, self.with_access(world, description))
    }
}
