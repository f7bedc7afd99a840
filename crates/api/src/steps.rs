//! The next step of each kind of request.
//!
//! This node may not yet have executed a publish that another has acknowledged. So before it tells
//! anyone that a world, a reducer or a table does not exist, it brings itself up to date.

use std::sync::Arc;

use rand::Rng;
use reprise_actor::{
    Admit, ENDED, FleetRequest, OutsideRequest, Payer, Proposal, Publication, RequestKind, Ticket,
    ToExecutor, ToReplicator, Until, date_of_key, hash_of_key, unknown_world,
};
use reprise_directory as directory;
use reprise_query::{Catalog, Query};
use reprise_types::failed_timers::{Disposal, TimerOrder};
use reprise_types::input::{Action, Input, Keyed, Restoration};
use reprise_types::outside::Order;
use reprise_types::protocol::Freshness;
use reprise_types::{Bytes, Error, ErrorCode, Features, Identity, Trigger, Type, WorldId};
use serde_json::json;

use crate::{Api, describe, restores};
use crate::{PendingRequest, Requester, Step, Wait};

pub(crate) type Stepped = Result<Step, Error>;

impl Api<'_> {
    pub(crate) fn step(&mut self, ticket: Ticket, pending: &mut PendingRequest) -> Stepped {
        if !self.authorize(pending)? {
            return Ok(self.sync(WorldId::DIRECTORY, ticket));
        }
        // A deletion must name its world's nonce, for which `reprise world delete` first asks for the copies.
        if let RequestKind::Fleet(FleetRequest::DeleteWorld { .. } | FleetRequest::Copies) =
            pending.kind
        {
            self.tell_replicator(WorldId::DIRECTORY, ToReplicator::Deleting);
        }
        match &pending.kind {
            RequestKind::Guest | RequestKind::Fleet(FleetRequest::DeleteWorld { .. })
                if self.process.config.auth.is_confined() =>
            {
                return self.any_voter(None).map(Step::Redirect);
            }
            RequestKind::Guest => {
                let guest = self.process.config.auth.admit_guest(self.random.random())?;
                return Ok(Step::Respond(
                    json!({"identity": guest.identity.to_string(), "token": guest.new_token}),
                ));
            }
            RequestKind::Health => return self.health(),
            RequestKind::Status => {
                if let Some(step) = self.confirm_name(ticket, pending) {
                    return Ok(step);
                }
            }
            RequestKind::Permit(_) => return self.permit(ticket, pending),
            RequestKind::Publish(publication) => match (&pending.wait, pending.world) {
                _ if pending.compiled.is_none() => {
                    return Ok(self.compile(ticket, pending, publication.module.clone()));
                }
                (&Wait::Upgrade(began), Some(world)) => {
                    return self.follow_upgrade(world, began, ticket, pending);
                }
                _ => self.check_compiled(pending, publication.ceiling_us)?,
            },
            RequestKind::Restore {
                step:
                    Restoration::Begin {
                        module, ceiling_us, ..
                    },
                ..
            } => match pending.compiled {
                None => return Ok(self.compile(ticket, pending, module.clone())),
                Some(_) => self.check_compiled(pending, Some(*ceiling_us))?,
            },
            &RequestKind::Fleet(FleetRequest::DeleteWorld {
                is_forced,
                idle_at,
                ref receipts,
            }) => {
                let receipts = self.check_receipts(receipts.as_ref())?;
                return self.delete(ticket, pending, is_forced, idle_at, receipts);
            }
            RequestKind::Fleet(_) if self.must_ask_template(pending) => {}
            RequestKind::Fleet(request) => return self.manage(ticket, pending, request),
            RequestKind::Recover(request) => return self.report_loss(ticket, pending, request),
            RequestKind::Restores(request) => return self.serve_restore(ticket, pending, request),
            RequestKind::Tokens(request) => return self.manage_tokens(ticket, pending, request),
            // The directory keeps a quota by name, so the name must still be that world's.
            RequestKind::SetQuota { .. } if !self.knows_the_fleet(pending) => {
                return Ok(self.await_fleet(ticket, pending));
            }
            _ => {}
        }

        self.step_towards_world(ticket, pending)
    }

    /// The request itself comes later, when this node may have forgotten a pause. By then the public port must know
    /// where its world is, however new that is.
    fn permit(&mut self, ticket: Ticket, pending: &PendingRequest) -> Stepped {
        let may_be_behind = self.meant_world(pending)?.is_none() && pending.synced.is_none();
        let can_ask = self.host.route(WorldId::DIRECTORY).refusal().is_none();
        Ok(match may_be_behind && can_ask {
            true => self.sync(WorldId::DIRECTORY, ticket),
            false => Step::Respond(json!({})),
        })
    }

    fn step_towards_world(&mut self, ticket: Ticket, pending: &mut PendingRequest) -> Stepped {
        if pending.world.is_none() {
            pending.world = self.meant_world(pending)?.map(|row| row.id);
        }
        match (pending.world, &pending.kind) {
            (Some(world), kind) if self.is_better_served_elsewhere(world, kind) => {
                let url = self.any_holder(world);
                url.map(Step::Redirect).ok_or_else(|| {
                    self.host
                        .directory_lag()
                        .unwrap_or_else(|| match pending.requester {
                            // Its socket is about to be closed, and its client will then seek the name.
                            Requester::Client(..) => ErrorCode::Unavailable.because(ENDED),
                            Requester::Http(..) => unknown_world(&pending.name),
                        })
                })
            }
            (Some(world), _) => {
                self.check_not_closed_elsewhere(world, pending)?;
                self.step_in(world, ticket, pending)
            }
            (None, _) if !self.knows_the_fleet(pending) => {
                match self.host.route(WorldId::DIRECTORY).stopped() {
                    Some(refusal) => Err(refusal),
                    None => Ok(self.await_fleet(ticket, pending)),
                }
            }
            (None, _) if pending.nonce.is_some() => Err(pending.unknown_world()),
            (None, RequestKind::Publish(_) | RequestKind::Restore { .. })
                if directory::is_pending(self.directory.tables(), &pending.name) =>
            {
                Err(restores::still_pending(&pending.name))
            }
            (None, RequestKind::Publish(it)) if it.until == Until::Planned => {
                pending.show_plan(None, &[], self.directory.revision(), None)
            }
            (None, RequestKind::Publish(_) | RequestKind::Restore { .. }) => {
                let nonce = self.random.random();
                let create = Action::Invoke(self.creation(pending, nonce, 0));
                self.propose(WorldId::DIRECTORY, ticket, pending, create, Type::U64)
            }
            (None, _) => Err(unknown_world(&pending.name)),
        }
    }

    /// A node is healthy once it serves the directory, and the fleet controller has seen its present life.
    fn health(&mut self) -> Stepped {
        let (config, life) = (&self.process.config, self.process.life);
        let route = self.host.route(WorldId::DIRECTORY);
        // Worlds go on without the directory, so a load balancer must keep the nodes that serve them.
        let is_down = route.status().is_some_and(|it| it.is_cut_off) || route.stopped().is_some();
        if is_down && self.process.metrics.serves_a_world() {
            return Ok(Step::Respond(json!({"node": config.name})));
        } else if let Some(refusal) = route.refusal() {
            return Err(refusal);
        }
        match directory::node(self.directory.tables(), config.node).map(|row| row.sighting) {
            Some(sighting) if sighting.is_up && sighting.life == life.into() => {
                Ok(Step::Respond(json!({"node": config.name})))
            }
            _ => {
                Err(ErrorCode::Unavailable.because("the directory has yet to list this node as up"))
            }
        }
    }

    /// A copy that has only just been added may take minutes to catch up.
    fn is_better_served_elsewhere(&self, world: WorldId, kind: &RequestKind) -> bool {
        let Some(copy) = directory::copy(self.directory.tables(), world, self.process.config.node)
        else {
            return true;
        };
        let is_about_copy = matches!(kind, RequestKind::Status);
        let is_serving = || (self.host.known_route(world)).is_some_and(|it| it.refusal().is_none());
        !(copy.is_ready || is_about_copy || is_serving())
    }

    /// Counts a request to a match as use. Returns whether this copy has yet to be filled, which its primary may have
    /// announced already.
    fn visit_match(&mut self, world: WorldId, pending: &PendingRequest) -> Result<bool, Error> {
        // An operator must be able to see to whatever keeps a match from ending, and to publish or import to all matches.
        use RequestKind::{
            DisposeOfTimers, FailedTimers, Import, Logs, Outline, Outside, Publish, Schema,
            SetQuota, Sql, Status,
        };
        let kind = &pending.kind;
        let is_look = matches!(kind, Status | Schema | Logs { .. } | FailedTimers { .. })
            || (matches!(kind, Sql { .. } | Outline { .. }) && pending.caller.is_owner());
        let is_upkeep = matches!(
            kind,
            Outside { .. } | DisposeOfTimers { .. } | SetQuota { .. }
        );
        if !(is_look || is_upkeep || matches!(kind, Publish(_) | Import { .. })) {
            directory::check_entry(self.directory.tables(), world)?;
        }
        let is_match = directory::match_of(self.directory.tables(), world).is_some();
        let is_unfilled = self.host.route(world).catalog().is_none()
            && directory::awaits_template(self.directory.tables(), world);
        // Monitors ask for every copy's status, which is no use of a match. Nor is a change that must wait for the
        // filling, whose retries would keep alive a match that can never be filled.
        let is_use = !(matches!(kind, Status) || is_unfilled && needs_no_module(kind));
        let has_room = || directory::check_entry(self.directory.tables(), world).is_ok();
        if is_match && is_use && has_room() {
            self.tell_replicator(world, ToReplicator::Use);
        }
        Ok(is_unfilled)
    }

    /// Whether the request has synced with the world, and the state that answered still runs, as far as is known.
    fn has_synced(&mut self, world: WorldId, pending: &PendingRequest) -> bool {
        let route = self.host.route(world);
        pending.synced == Some(world)
            && pending.synced_state >= route.catalog_version().generation
            && route.status().is_some_and(|status| status.has_state)
    }

    fn step_in(&mut self, world: WorldId, ticket: Ticket, pending: &PendingRequest) -> Stepped {
        let is_unfilled = self.visit_match(world, pending)?;
        let is_synced = self.has_synced(world, pending);
        let status = self.host.route(world).status();
        let is_running = status.is_some_and(|status| status.has_state);
        let must_wake = status.is_some_and(|it| it.is_asleep && serves(it, &pending.kind));
        let is_serving = status.is_some_and(|it| serves(it, &pending.kind));

        let step = match &pending.kind {
            _ if must_wake && !is_synced => Ok(self.sync(world, ticket)),
            RequestKind::Status if is_running => Ok(self.ask(world, ToExecutor::Inspect(ticket))),
            RequestKind::Status if status.is_some() => {
                Ok(Step::Respond(self.describe_copy(pending, None)))
            }
            kind if !is_synced && reads_the_latest(kind) => Ok(self.sync(world, ticket)),
            _ if (!is_serving || is_unfilled) && !is_synced => Ok(self.sync(world, ticket)),
            kind if is_unfilled && needs_no_module(kind) => Err(self.no_module(world, pending)),
            _ if self.must_admit(world, pending) => self.admit(world, ticket, pending),
            _ if pending.must_inquire() => self.inquire(world, ticket, pending),
            RequestKind::Call { .. } => self.call(world, ticket, pending),
            _ if !self.may_plan(ticket, pending) => Ok(Step::Wait(Wait::Planning)),
            RequestKind::Sql { sql, arguments, .. } => {
                self.query(world, ticket, pending, sql, arguments)
            }
            RequestKind::Outline { sql, declared } => {
                self.host.on_planned(None);
                let catalog = self.catalog(world, pending)?;
                let outline = catalog.outline(sql, declared, pending.caller);
                outline.map(|it| Step::Respond(json!(it)))
            }
            RequestKind::Schema => Ok(Step::Respond(describe::schema(
                self.catalog(world, pending)?.schema(),
            ))),
            &RequestKind::Logs { after } => {
                Ok(self.read(world, ticket, pending, ToExecutor::Logs { ticket, after }))
            }
            RequestKind::FailedTimers { table, after } => {
                let page = ToExecutor::FailedTimers(ticket, table.clone(), *after);
                Ok(self.read(world, ticket, pending, page))
            }
            RequestKind::DisposeOfTimers { order, .. } => {
                if order.disposal == Disposal::Drop {
                    self.require_nonce(pending, "drop its failed timers")?;
                }
                let action = Action::FailedTimers(order.clone());
                self.propose(world, ticket, pending, action, TimerOrder::result_type())
            }
            RequestKind::Outside { request, .. } => self.outside(world, ticket, pending, request),
            RequestKind::Publish(publication) => self.publish(world, ticket, pending, publication),
            RequestKind::Restore { step, .. } => self.restore(world, ticket, pending, step),
            RequestKind::Write { sql, arguments, .. } => {
                self.write(world, ticket, pending, sql, arguments)
            }
            RequestKind::Import { .. } => self.import(world, ticket, pending),
            &RequestKind::SetQuota { bytes } => self.set_quota(world, ticket, pending, bytes),
            RequestKind::Failover => Ok(self.fail_over(world, pending)),
            RequestKind::Status
            | RequestKind::Guest
            | RequestKind::Health
            | RequestKind::Permit(_)
            | RequestKind::Tokens(_)
            | RequestKind::Recover(_)
            | RequestKind::Restores(_)
            | RequestKind::Fleet(_) => {
                unreachable!("a copy that has synced has a status, and the others need no world")
            }
        };
        match step {
            Err(error) if !is_synced && !error.code.is_transient() => Ok(self.sync(world, ticket)),
            step => step,
        }
    }

    /// Whether the game has yet to let the caller read. A call is let in by the world itself, in the
    /// order of the log.
    fn must_admit(&mut self, world: WorldId, pending: &PendingRequest) -> bool {
        use RequestKind::{Outline, Schema, Sql};

        let catalog = self.host.route(world).catalog();
        let is_guarded_read = matches!(pending.kind, Sql { .. } | Outline { .. } | Schema)
            && catalog.is_some_and(|it| it.schema().reducer_for(Trigger::Connect).is_some());
        !pending.is_admitted && (is_guarded_read || pending.match_key().is_some())
    }

    /// Pays for planning the request's query, if it has one, or else puts it in line.
    fn may_plan(&mut self, ticket: Ticket, pending: &PendingRequest) -> bool {
        let text_bytes = match &pending.kind {
            RequestKind::Sql { sql, arguments, .. } => {
                sql.len() + arguments.iter().map(|it| it.text.len()).sum::<usize>()
            }
            RequestKind::Outline { sql, .. } => sql.len(),
            _ => return true,
        };
        self.host.may_plan(ticket, text_bytes)
    }

    fn admit(&mut self, world: WorldId, ticket: Ticket, pending: &PendingRequest) -> Stepped {
        let admit = Admit {
            account: self.account(world, pending)?,
            ticket,
            player: pending.awaited.recipient().principal(),
            time: self.process.calendar.worlds_time(self.now),
        };
        Ok(self.read(world, ticket, pending, ToExecutor::Admit(admit)))
    }

    /// What the game's `connect` is to be told of the caller, if anything.
    fn account(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
    ) -> Result<Option<Bytes>, Error> {
        match (&pending.unchecked, self.host.route(world).catalog()) {
            (Some((bearer, _)), Some(catalog)) => bearer.account_for(catalog.schema()),
            _ => Ok(None),
        }
    }

    fn query(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        sql: &str,
        arguments: &[reprise_query::Argument],
    ) -> Stepped {
        let viewer = pending.caller;
        let catalog = self.catalog(world, pending)?;
        let query = (catalog.check_described(sql, arguments, viewer))
            .and_then(|()| catalog.query_with(sql, arguments, viewer));
        self.host
            .on_planned(query.as_ref().ok().map(Query::footprint));
        let query = Box::new(query?);
        self.take_room(world, pending, query.footprint())?;
        let catalog_version = self.host.route(world).catalog_version();
        Ok(self.ask(
            world,
            ToExecutor::Query {
                ticket,
                catalog_version,
                recipient: pending.awaited.recipient(),
                query,
            },
        ))
    }

    fn fail_over(&mut self, world: WorldId, pending: &PendingRequest) -> Step {
        let status = self.host.route(world).status();
        let status = status.expect("a copy that serves has a status");
        let from = match pending.wait {
            Wait::Failover(epoch) => epoch,
            _ => status.epoch,
        };
        match status.primary {
            Some(primary) if status.epoch > from => {
                let primary = self.directory.name(primary, &self.process.config);
                Step::Respond(json!({"epoch": status.epoch, "primary": primary}))
            }
            _ => {
                self.tell_replicator(world, ToReplicator::Failover);
                Step::Wait(Wait::Failover(from))
            }
        }
    }

    pub(crate) fn propose(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        action: Action,
        returns: Type,
    ) -> Stepped {
        // The directory takes no orders from it.
        if world == WorldId::DIRECTORY && self.process.config.auth.is_confined() {
            return self.any_voter(pending.world).map(Step::Redirect);
        }
        let is_deletion = matches!(
            pending.kind,
            RequestKind::Fleet(FleetRequest::DeleteWorld { .. })
        );
        match (self.host.route(world)).check_room(0, 0, &self.process.config.tuning) {
            Err(error) if is_deletion && error.code == ErrorCode::DiskFull => {}
            result => result?,
        }
        self.take_share(pending, &action)?;
        let payer = self.payer(world, pending, &action);

        // Without the client's key, one of our own still makes our own retries safe.
        let given = match &pending.kind {
            RequestKind::Call { key, .. }
            | RequestKind::Restore { key, .. }
            | RequestKind::Import { key, .. }
            | RequestKind::Write { key, .. }
            | RequestKind::Outside { key, .. }
            | RequestKind::DisposeOfTimers { key, .. }
            | RequestKind::Publish(Publication { key, .. })
                if world != WorldId::DIRECTORY && !matches!(action, Action::SetQuota(_)) =>
            {
                key.as_deref()
            }
            _ => None,
        };
        let key = match given {
            Some(key) => hash_of_key(key),
            None => (pending.earlier_key).unwrap_or_else(|| self.own_key(world, &action)),
        };
        let caller = match pending.kind {
            // Only administrators may call the directory. Its rule is told who has asked, and checks that itself.
            RequestKind::Fleet(FleetRequest::CreateMatch(_)) if !pending.caller.is_owner() => {
                Identity::OWNER
            }
            _ => pending.caller,
        };
        let origin = self.process.origin(ticket);
        let keyed = Box::new(Keyed {
            origin,
            caller,
            key,
            action,
        });
        // Either shows that every copy can read a date. This node may have heard late of one of them.
        let takes_dates = self.features_of(world).guards_late_retries
            || Features::at(self.directory.revision()).guards_late_retries;
        let date = given.and_then(date_of_key).filter(|_| takes_dates);
        let name_bits = given.and_then(|_| self.missing_name_bits(world, caller));
        let input = match (date, name_bits) {
            (_, Some(name_bits)) => Input::KeyedNamed(keyed, date, name_bits),
            (Some(date), None) => Input::Dated(keyed, date),
            (None, None) => Input::Keyed(keyed),
        };
        let account = match pending.kind {
            RequestKind::Call { .. } => self.account(world, pending)?,
            _ => None,
        };
        let input = Proposal::new(input.with_account(account), payer);
        self.host.route(world).propose(input.clone());
        Ok(Step::Wait(Wait::Answer {
            world,
            input,
            returns,
            proposed_at: self.now,
            is_repeated: false,
            _counted: self.host.route(world).count_request(),
            reservation: None,
        }))
    }

    /// What a world can do, as far as this node has heard. A new world's catalog may come before its status.
    pub(crate) fn features_of(&mut self, world: WorldId) -> Features {
        let route = self.host.route(world);
        let of_status = route.status().and_then(|it| it.revision);
        let of_catalog = route.catalog().map(|it| it.world_revision());
        Features::at(of_status.max(of_catalog).unwrap_or_default())
    }

    /// Calls are numbered in order from a random start, so that a world needs only a bit for each.
    fn own_key(&mut self, world: WorldId, action: &Action) -> u128 {
        if !action.is_unkeyed_call() {
            return self.random.random();
        }
        let last = self.host.route(world).last_key();
        *last.insert(last.map_or_else(|| self.random.random(), |it| it.wrapping_add(1)))
    }

    /// Only calls to a module's reducers wait for a turn. A world's webhooks share one account.
    fn payer(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
        action: &Action,
    ) -> Option<Payer> {
        let (name, address) = match (action, &pending.kind, pending.requester) {
            (Action::Outside(Order::Deliver(reducer, ..) | Order::DeliverAt(reducer, ..)), ..) => {
                (Some(reducer.as_str()), None)
            }
            (_, RequestKind::Call { .. }, Requester::Http(.., address)) => {
                (action.invocation().map(|call| call.name()), address)
            }
            _ => return None,
        };
        let catalog = self.host.route(world).catalog();
        let schema = catalog.filter(|_| world != WorldId::DIRECTORY)?.schema();
        let payer = Payer::new(pending.caller, address);
        let reducer = name.and_then(|it| schema.reducer_id(it));
        Some(reducer.map_or(payer, |it| payer.running(it, schema)))
    }

    pub(crate) fn sync(&mut self, world: WorldId, ticket: Ticket) -> Step {
        self.tell_replicator(world, ToReplicator::Sync(ticket));
        Step::Wait(Wait::Sync(world))
    }

    /// Asks the state that the request has synced with, if it has.
    pub(crate) fn read(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        mut read: ToExecutor,
    ) -> Step {
        if pending.synced == Some(world) {
            read = ToExecutor::AfterSync(pending.synced_state, ticket, Box::new(read));
        }
        self.ask(world, read)
    }

    fn ask(&mut self, world: WorldId, request: ToExecutor) -> Step {
        self.tell_executor(world, request);
        Step::Wait(Wait::Result)
    }

    pub(crate) fn catalog(
        &mut self,
        world: WorldId,
        pending: &PendingRequest,
    ) -> Result<Arc<Catalog>, Error> {
        let catalog = self.host.route(world).catalog().cloned();
        catalog.ok_or_else(|| self.no_module(world, pending))
    }

    fn no_module(&self, world: WorldId, pending: &PendingRequest) -> Error {
        (self.directory.unfilled(world)).unwrap_or_else(|| unknown_world(&pending.name))
    }
}

/// Whether it changes even a world with no module. In a match, it would then prevent the filling, or be erased by it.
/// A quota is left out, since the directory keeps that, and a match may need a larger one to be filled at all.
fn needs_no_module(kind: &RequestKind) -> bool {
    matches!(
        kind,
        RequestKind::Publish(_)
            | RequestKind::Restore { .. }
            | RequestKind::Outside {
                request: OutsideRequest::Order(_) | OutsideRequest::SealedSecret(..),
                ..
            }
    )
}

/// Whether this copy must have caught up with every acknowledged write before it answers.
fn reads_the_latest(kind: &RequestKind) -> bool {
    use RequestKind::{FailedTimers, Outline, Publish, Schema, Sql};

    match kind {
        Sql { freshness, .. } => *freshness == Freshness::Latest,
        _ => matches!(
            kind,
            Outline { .. }
                | Schema
                | FailedTimers { .. }
                | Publish(_)
                | RequestKind::Fleet(FleetRequest::CreateMatch(_))
                | RequestKind::Outside { .. }
                | RequestKind::Logs { .. }
        ),
    }
}

pub(crate) fn serves(status: &reprise_actor::Status, kind: &RequestKind) -> bool {
    let is_read = matches!(kind, RequestKind::Sql { .. }) && !reads_the_latest(kind);
    status.refusal.is_none() || is_read && status.serves_local_reads
}
