//! The requests by which a restore reads what counts, writes its record, and holds the worlds that it will replace.
//!
//! Each brings this node's directory up to date first. The directory's own rules decide whether a record may be written.

use reprise_actor::{Archived, RestoreRequest, Ticket, ToReplicator};
use reprise_directory::{
    self as directory, Allowance, Filling, Ledger, PendingName, Place, RoomRequest,
};
use reprise_types::input::{Action, Invocation};
use reprise_types::{
    Error, ErrorCode, Features, FoundingId, Position, Type, WorldId, WorldNonce, wire,
};
use serde_json::{Value as Json, json};

use crate::steps::Stepped;
use crate::{Api, PendingRequest, Step, Wait};

/// What a request waits for a primary to have archived.
#[derive(Clone)]
pub(crate) struct ArchiveWait {
    world: WorldId,
    goal: Goal,
    /// The primary's last reason why it has not.
    obstacle: Option<String>,
}

#[derive(Clone, Copy)]
enum Goal {
    /// The log up to this position.
    Position(Position),
    /// All that comes before the fence with this number.
    Fence(u64),
}

impl Api<'_> {
    pub(crate) fn serve_restore(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        request: &RestoreRequest,
    ) -> Stepped {
        if !self.knows_the_fleet(pending) {
            return Ok(self.await_fleet(ticket, pending));
        }
        // A copy needs no record, so these two are answered at any revision.
        match request {
            RestoreRequest::Allowance => return Ok(self.describe_allowance(pending)),
            RestoreRequest::Room(request) => return self.check_room(pending, request),
            _ => {}
        }
        let cluster = self.check_records_restores()?;
        if let Wait::Archive(wait) = &pending.wait {
            return self.await_archive(ticket, pending, wait.clone());
        }
        if !matches!(pending.wait, Wait::Answer { .. })
            && let Some(change) = self.restore_change(pending, request)?
        {
            let change = Action::Invoke(change);
            return self.propose(WorldId::DIRECTORY, ticket, pending, change, Type::UNIT);
        }

        let tables = self.directory.tables();
        let (world, goal) = match request {
            RestoreRequest::Ledger => {
                return Ok(Step::Respond(self.describe_ledger(pending, cluster)));
            }
            RestoreRequest::Allowance | RestoreRequest::Room(_) => unreachable!("it is answered"),
            RestoreRequest::Commit { .. } => {
                return Ok(Step::Respond(
                    json!({"generation": directory::generation(tables)}),
                ));
            }
            RestoreRequest::DeletePending => {
                return Ok(Step::Respond(json!({"deleted": pending.name})));
            }
            RestoreRequest::Stage { .. }
            | RestoreRequest::RenewFences(_)
            | RestoreRequest::LiftFences(_) => {
                return Ok(Step::Respond(json!({})));
            }
            &RestoreRequest::AwaitWorldArchive(position) => {
                (self.listed_world(pending)?.id, Goal::Position(position))
            }
            RestoreRequest::AwaitArchive => (
                WorldId::DIRECTORY,
                Goal::Position(self.directory.position()),
            ),
            &(RestoreRequest::Fence(restore) | RestoreRequest::ForceFence(restore)) => {
                let world = self.listed_world(pending)?.id;
                let fence = directory::fence_of(tables, world).filter(|it| it.restore == restore);
                let fence = fence
                    .ok_or_else(|| ErrorCode::Unavailable.because("the fence has been lifted"))?;
                if matches!(request, RestoreRequest::ForceFence(_)) {
                    return Ok(Step::Respond(json!({"fence": fence.number})));
                }
                (world, Goal::Fence(fence.number))
            }
        };
        let obstacle = None;
        self.await_archive(
            ticket,
            pending,
            ArchiveWait {
                world,
                goal,
                obstacle,
            },
        )
    }

    /// Gives the cluster's id, unless its directory cannot yet record a restore.
    fn check_records_restores(&self) -> Result<FoundingId, Error> {
        let (live, needed) = (self.directory.revision(), Features::SINCE.records_restores);
        if !Features::at(live).records_restores {
            return Err(ErrorCode::Unavailable.because(format!(
                "a restore is recorded only from revision {needed}, and the cluster is at {live}; it rises once \
                 every node runs a new enough binary, without --max-revision"
            )));
        }
        let founding = self.process.founding.get().copied();
        founding
            .ok_or_else(|| ErrorCode::Unavailable.because("this node has yet to join its cluster"))
    }

    fn restore_change(
        &self,
        pending: &PendingRequest,
        request: &RestoreRequest,
    ) -> Result<Option<Invocation>, Error> {
        let (tables, caller) = (self.directory.tables(), pending.caller);
        let change = match *request {
            RestoreRequest::Ledger
            | RestoreRequest::Allowance
            | RestoreRequest::Room(_)
            | RestoreRequest::AwaitArchive
            | RestoreRequest::AwaitWorldArchive(_) => return Ok(None),
            RestoreRequest::Stage {
                restore,
                index,
                ref bytes,
            } => directory::stage_part(restore, caller, index, bytes.to_vec()),
            RestoreRequest::Commit { restore, parts } => {
                directory::commit_record(restore, caller, parts)
            }
            RestoreRequest::RenewFences(restore) => directory::renew_fences(restore),
            RestoreRequest::LiftFences(restore) => directory::lift_fences(restore),
            RestoreRequest::Fence(restore) | RestoreRequest::ForceFence(restore) => {
                let world = self.listed_world(pending)?.id;
                self.require_nonce(pending, "replace it")?;
                directory::fence(world, restore)
            }
            RestoreRequest::DeletePending => {
                let unknown = || format!("no restore is waiting to fill `{:.64}`", pending.name);
                let row = directory::pending(tables, &pending.name);
                let row = row.ok_or_else(|| ErrorCode::UnknownWorld.because(unknown()))?;
                directory::delete_pending(&row.name, row.line)
            }
        };
        match directory::grant_to(tables, caller) {
            Some(grant) if !grant.may_write => Err(reprise_auth::only_reads()),
            _ => Ok(Some(change)),
        }
    }

    /// What gives the request's pending name its world.
    pub(crate) fn filling(
        &self,
        pending: &PendingRequest,
        source: Place,
        bytes: u64,
        is_forced: bool,
        nonce: u64,
    ) -> Result<Invocation, Error> {
        let reserved = directory::pending(self.directory.tables(), &pending.name);
        let own_quota = reserved.and_then(|it| it.terms.0.quota_bytes);
        let quota = self.quota_to_come(pending)?.max(own_quota.unwrap_or(0));
        Ok(directory::fill(&Filling {
            name: pending.name.clone(),
            source,
            nonce,
            cluster: self.check_records_restores()?,
            caller: pending.caller,
            bytes: bytes.min(quota),
            lost_disks: self.lost_disks(),
            is_forced,
        }))
    }

    fn lost_disks(&self) -> Vec<u64> {
        Vec::from_iter(self.process.lost_disks.all().iter().map(|it| it.0))
    }

    fn describe_allowance(&self, pending: &PendingRequest) -> Step {
        let (tables, revision) = (self.directory.tables(), self.directory.revision());
        let quota_bytes = self.process.config.tuning.quota_bytes;
        let allowance = Allowance::of(tables, pending.caller, revision, quota_bytes);
        Step::Respond(json!({"allowance": hex::encode(wire::encode(&allowance))}))
    }

    fn check_room(&mut self, pending: &PendingRequest, request: &RoomRequest) -> Stepped {
        let status = self.host.route(WorldId::DIRECTORY).status();
        let (primary, config) = (status.and_then(|it| it.primary), &self.process.config);
        let tables = self.directory.tables();
        if let Some(grant) = self.grant_behind(pending)? {
            let mut leaving =
                (request.leaving.iter()).filter_map(|it| directory::world(tables, it.0));
            if !grant.may_write {
                return Err(reprise_auth::only_reads());
            } else if leaving.any(|it| !directory::covers(&grant.worlds, &it.name))
                || request.arriving.len() > grant.max_worlds as usize
            {
                return Err(ErrorCode::Forbidden.because(directory::NOT_COVERED));
            }
        }

        let free_bytes = (self.process.free_bytes.lock()).expect("it is only assigned");
        let free_bytes = free_bytes.clone();
        // In a large fleet only the directory's primary hears from every node.
        let is_unheard = |it: directory::NodeRow| {
            it.duty == directory::Duty::Votes
                && it.sighting.is_up
                && !free_bytes.contains_key(&it.id)
        };
        if directory::nodes(tables).any(is_unheard)
            && let Some(primary) = primary.filter(|it| *it != config.node)
            && let Some(member) = self.directory.member(primary, config)
        {
            return Ok(Step::Redirect(member.url));
        }
        (request.check(
            tables,
            free_bytes,
            &self.lost_disks(),
            self.directory.revision(),
        ))
        .map_err(|it| ErrorCode::TooLarge.because(it))?;
        Ok(Step::Respond(json!({})))
    }

    /// Whether a filling has created the world, which has yet to be given its state.
    pub(crate) fn awaits_restore(&mut self, world: WorldId) -> bool {
        directory::source_of(self.directory.tables(), world).is_some()
            && self.host.route(world).catalog().is_none()
    }

    fn describe_ledger(&self, pending: &PendingRequest, cluster: FoundingId) -> Json {
        let tables = self.directory.tables();
        let mut ledger = Ledger::of(tables, cluster);
        if let Some(grant) = directory::grant_to(tables, pending.caller)
            && !directory::covers(&grant.worlds, "")
        {
            ledger = ledger.narrowed_to(grant.worlds);
        }
        let describe = |row: &PendingName| {
            let Place { life, position } = ledger.source(row);
            let (from, nonce) = (ledger.life(life).map(|it| &it.name), WorldNonce(life));
            json!({"name": row.name, "from": from, "nonce": nonce.to_string(), "position": position})
        };
        json!({
            "generation": ledger.generation,
            "pending": ledger.pending.values().map(describe).collect::<Json>(),
            "ledger": hex::encode(wire::encode(&ledger)),
        })
    }

    fn await_archive(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        wait: ArchiveWait,
    ) -> Stepped {
        if self.now.since(pending.began_at) >= self.process.config.tuning.request_timeout {
            let reason = wait.obstacle.as_deref();
            let reason = reason.unwrap_or("it has no primary that this node can reach");
            return Err(ErrorCode::Unavailable.because(match wait.goal {
                Goal::Position(_) if wait.world == WorldId::DIRECTORY => {
                    format!("the directory has not been archived: {reason}")
                }
                Goal::Position(_) => format!("`{}` has not been archived: {reason}", pending.name),
                Goal::Fence(_) => format!(
                    "`{}` has not been fenced and archived: {reason}",
                    pending.name
                ),
            }));
        }
        self.tell_replicator(wait.world, ToReplicator::AwaitArchive(ticket));
        Ok(Step::Wait(Wait::Archive(wait)))
    }

    /// A primary has said how far its archive has come. The question is repeated at each sweep.
    pub(crate) fn on_archived(
        &mut self,
        ticket: Ticket,
        mut pending: PendingRequest,
        answer: Result<Archived, String>,
    ) {
        if let Wait::Archive(wait) = &mut pending.wait {
            match answer.and_then(|it| wait.goal.check(it)) {
                Ok(answer) => return self.respond(pending.requester, Ok(answer)),
                Err(obstacle) => wait.obstacle = Some(obstacle),
            }
        }
        self.requests.pending.insert(ticket, pending);
    }
}

impl Goal {
    /// The request's answer, or what is still missing.
    fn check(self, archived: Archived) -> Result<Json, String> {
        match (self, archived.fence) {
            (Self::Position(goal), _) if archived.position.is_none_or(|it| it >= goal) => {
                Ok(json!({"archived": archived.position.is_some()}))
            }
            (Self::Position(_), _) => Err("its archive has yet to catch up".to_owned()),
            (Self::Fence(goal), Some((fence, index))) if fence == goal => {
                Ok(json!({"fence": fence, "index": index, "has_module": archived.has_module}))
            }
            (Self::Fence(_), _) => Err("its primary has yet to log the fence".to_owned()),
        }
    }
}

/// The refusal of a publish to a name that a restore has yet to fill.
pub(crate) fn still_pending(name: &str) -> Error {
    ErrorCode::Superseded.because(format!("`{name}` {}", directory::PENDING))
}
