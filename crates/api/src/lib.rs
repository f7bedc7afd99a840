//! Requests that stand alone: everything over HTTP, and one-off queries on a WebSocket.
//!
//! A request does what it can, and waits for whatever it lacks. When that comes it starts again from
//! the top; see [`steps`]. A gateway owns the [`Requests`], and lends them to an [`Api`] for each event,
//! together with the little that it may ask of that gateway: a [`Host`].

mod answers;
mod by_name;
mod closed_worlds;
mod cut_off;
mod deletion;
mod describe;
mod edits;
mod failed_timers;
mod fleet;
mod host;
mod inquiry;
mod limits;
mod load;
mod losses;
mod matches;
mod naming;
mod outside;
mod pool;
mod publish;
mod quotas;
mod reads;
mod responses;
mod restores;
mod steps;
mod surroundings;
mod tokens;
mod writes;

use std::cell::Cell;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use rand_chacha::ChaCha12Rng;
use reprise_actor::{
    Awaited, DirectorySnapshot, Done, Effect, FleetRequest, Process, Proposal, Request,
    RequestKind, Reservation, StateGeneration, Ticket,
};
use reprise_auth::{Bearer, Need};
use reprise_limits::{PoolPermit, Principal};
use reprise_sandbox::Module;
use reprise_types::probe::planted;
use reprise_types::protocol::Freshness;
use reprise_types::{
    Bytes, Epoch, Error, ErrorCode, Identity, Moment, Position, RequestId, Timestamp, Type,
    WorldId, WorldNonce,
};
use serde_json::{Value as Json, json};

use self::deletion::Deletion;
use self::naming::{Arrivals, Witness};
use self::pool::RequestPools;
use self::restores::ArchiveWait;
use self::steps::Stepped;
use crate::limits::{MAX_PENDING_REQUESTS, publish_timeout};

pub use self::host::{Host, Route};
pub use self::publish::check_restored_module;

/// A request that has changed nothing gives up this many times sooner on a copy that is not serving.
const UNSERVED_TIMEOUT_DIVISOR: u32 = 5;

/// The requests that one gateway has yet to answer.
#[derive(Default)]
pub struct Requests {
    pending: BTreeMap<Ticket, PendingRequest>,
    pools: RequestPools,
    arrivals: Arrivals,
}

/// Carries out requests, for the length of one event.
pub struct Api<'a> {
    /// Those that wait.
    pub requests: &'a mut Requests,
    /// The gateway that they came to.
    pub host: &'a mut dyn Host,
    /// What the node's actors share.
    pub process: &'a Arc<Process>,
    /// The directory, as the gateway has it.
    pub directory: &'a DirectorySnapshot,
    /// For keys and nonces.
    pub random: &'a mut ChaCha12Rng,
    /// The effects of the event so far.
    pub effects: &'a mut Vec<Effect>,
    /// The time of the event, by the steady clock.
    pub now: Moment,
    /// The same by the calendar that the nodes agree on.
    pub wall: Timestamp,
}

struct PendingRequest {
    requester: Requester,
    caller: Identity,
    /// What the caller needs, until the directory has vouched for their token if it is an issued one.
    unchecked: Option<(Bearer, Need)>,
    /// Whether it has been allowed by a token that may yet be revoked.
    is_revocable: bool,
    /// Whether the game need not be asked, or has said that the caller may come in.
    is_admitted: bool,
    name: String,
    nonce: Option<WorldNonce>,
    witness: Witness,
    /// When the process was paused, if the request may have waited through that.
    paused_at: Option<Moment>,
    /// `None` until the name has been looked up.
    world: Option<WorldId>,
    kind: RequestKind,
    began_at: Moment,
    /// When it first had nothing but worlds to wait for. That is later if it has a module to compile.
    ready_at: Moment,
    /// When its present wait began.
    waiting_since: Moment,
    /// The last world that this node was brought up to date with for the request's sake.
    synced: Option<WorldId>,
    /// Which of that copy's states was up to date. A later one may be replaying from further back.
    synced_state: StateGeneration,
    /// When the sync that it waits for was last asked for, and whether that was a repeat.
    sync_asked: (Moment, bool),
    /// The module of a publish, once it is known to be fit.
    compiled: Option<Arc<Module>>,
    /// Whether the quota that must be recorded before its own input has been.
    has_kept_quota: bool,
    /// Whether its key has been found to have no receipt, if it is large enough to ask.
    has_inquired: bool,
    /// What a receipt knows it by. Finding that takes longer than packing the request.
    digest: OnceCell<Option<u128>>,
    /// The module that a job is to compile. If the request ends first, the job is left with nothing.
    offered: Option<Arc<Bytes>>,
    /// The key of an attempt that was packed for another module. The next has the same.
    earlier_key: Option<u128>,
    /// The hash of its publish, once the world has taken that.
    taken_publish: Option<u128>,
    /// What it has read for it, which stops if the request ends first.
    awaited: Awaited,
    /// What it holds for its plan, types or packed rows, if that is much.
    memory: Cell<Option<PoolPermit<pool::RequestShare>>>,
    /// The same for the input that it waits on, if its caller has an issued token.
    input_memory: Cell<Option<PoolPermit>>,
    wait: Wait,
}

/// A one-off query from a WebSocket.
#[derive(Clone)]
pub struct SocketQuery {
    /// What its client calls it.
    pub request: RequestId,
    /// Its text.
    pub sql: String,
    /// Whether it must see every write that was acknowledged before it.
    pub freshness: Freshness,
}

#[derive(Clone, Copy)]
enum Requester {
    /// With the world that it names, if this node knew of it when it came, and its address.
    Http(RequestId, Option<WorldId>, Option<IpAddr>),
    Client(Ticket, RequestId, Principal),
}

enum Wait {
    /// For the executor or a job.
    Result,
    Sync(WorldId),
    Answer {
        world: WorldId,
        input: Proposal,
        returns: Type,
        proposed_at: Moment,
        /// Whether the log may hold it more than once.
        is_repeated: bool,
        _counted: Arc<()>,
        reservation: Option<Reservation>,
    },
    /// For the end of the upgrade that began here.
    Upgrade(Position),
    /// For an epoch after this one to have a primary.
    Failover(Epoch),
    /// For a new cluster's directory to list its founders. It looks again at each sweep.
    Founding,
    /// For a world that has been listed to commit an entry. It asks again at each sweep.
    Start(WorldId),
    /// For the primary of a world that is to be deleted. It asks again at each sweep.
    Ending(Deletion),
    /// For a primary to have archived enough. It asks again at each sweep.
    Archive(ArchiveWait),
    /// For the moment by which no node can still be serving a token that is not listed.
    Leases {
        until: Moment,
        was_listed: bool,
    },
    /// For a turn with time to plan its query.
    Planning,
}

enum Step {
    Wait(Wait),
    Respond(Json),
    /// To the URL of a node that holds the world.
    Redirect(String),
}

impl Requests {
    /// The worlds that requests are waiting on.
    pub fn worlds(&self) -> impl Iterator<Item = WorldId> {
        self.pending.values().filter_map(PendingRequest::world)
    }

    /// The directory has changed from `old` to `new`.
    pub fn on_listed(&mut self, old: &DirectorySnapshot, new: &DirectorySnapshot, now: Moment) {
        self.arrivals.note(old, new, now);
    }
}

impl Api<'_> {
    /// An HTTP request has come.
    pub fn on_request(&mut self, id: RequestId, request: Request) {
        let Request {
            world,
            nonce,
            token,
            address,
            kind,
        } = request;
        let caller = match (kind.need(), token) {
            (None, _) => Ok((Identity::WORLD, None)),
            (Some(need), Some(token)) => (self.process.config.auth.identify(&token, self.wall))
                .map(|bearer| (bearer.identity, Some((bearer, need)))),
            (_, None) => {
                Err(ErrorCode::Unauthenticated.because("send `Authorization: Bearer TOKEN`"))
            }
        };
        let requester = Requester::Http(id, self.directory.world(&world), address);
        match caller {
            Ok(caller) => self.begin(requester, caller, (world, nonce), None, kind),
            Err(error) => self.fail(requester, error),
        }
    }

    /// A one-off query has come on the WebSocket that has this ticket.
    pub fn on_query(
        &mut self,
        socket: Ticket,
        principal: Principal,
        world: WorldId,
        query: SocketQuery,
    ) {
        let requester = Requester::Client(socket, query.request, principal);
        let kind = RequestKind::Sql {
            sql: query.sql,
            arguments: Vec::new(),
            freshness: query.freshness,
        };
        let caller = (principal.identity(), None);
        self.begin(requester, caller, (String::new(), None), Some(world), kind);
    }

    fn begin(
        &mut self,
        requester: Requester,
        (caller, unchecked): (Identity, Option<(Bearer, Need)>),
        (name, nonce): (String, Option<WorldNonce>),
        world: Option<WorldId>,
        kind: RequestKind,
    ) {
        if self.requests.pending.len() >= MAX_PENDING_REQUESTS {
            let error = ErrorCode::Overloaded.because("too many requests are waiting");
            return self.fail(
                requester,
                error.retry_after(self.process.config.tuning.input_retry),
            );
        }
        let principal = match requester {
            Requester::Http(.., address) => Principal::new(caller, address),
            Requester::Client(.., principal) => principal,
        };
        let pending = PendingRequest {
            requester,
            caller,
            unchecked,
            is_revocable: false,
            is_admitted: caller.is_owner() || matches!(requester, Requester::Client(..)),
            name,
            nonce,
            witness: Witness::default(),
            paused_at: self.process.pulse.recent_pause(self.now),
            world,
            kind,
            began_at: self.now,
            ready_at: self.now,
            waiting_since: self.now,
            synced: None,
            synced_state: StateGeneration::default(),
            sync_asked: (self.now, false),
            compiled: None,
            has_kept_quota: false,
            has_inquired: false,
            digest: OnceCell::new(),
            offered: None,
            earlier_key: None,
            taken_publish: None,
            awaited: Awaited::new(&self.process.unsent, principal),
            input_memory: Cell::default(),
            memory: Cell::default(),
            wait: Wait::Result,
        };
        let ticket = self.host.issue_ticket();
        self.proceed(ticket, pending);
    }

    fn proceed(&mut self, ticket: Ticket, mut pending: PendingRequest) {
        let stepped = self.step(ticket, &mut pending);
        self.act_on(ticket, pending, stepped);
    }

    fn act_on(&mut self, ticket: Ticket, mut pending: PendingRequest, stepped: Stepped) {
        match stepped {
            Ok(Step::Wait(wait)) => {
                (pending.wait, pending.sync_asked) = (wait, (self.now, false));
                pending.waiting_since = self.now;
                if let Wait::Sync(world) = pending.wait
                    && let Some(refusal) = self.host.route(world).cut_off()
                    && !self.must_wake(world, &pending.kind)
                    && let Some(error) = pending.give_up(world, &refusal)
                {
                    return self.fail(pending.requester, error);
                }
                self.requests.pending.insert(ticket, pending);
                self.host.keep_sweeping();
            }
            Ok(Step::Respond(json)) => self.respond(pending.requester, Ok(json)),
            Ok(Step::Redirect(url)) => match pending.requester {
                Requester::Http(id, ..) => self.effects.push(Effect::Redirect(id, url)),
                requester => self.fail(
                    requester,
                    ErrorCode::Unavailable.because(format!("ask {url}")),
                ),
            },
            Err(error) => self.fail(pending.requester, error),
        }
    }

    /// It syncs again, since a new state that has yet to reach its module has sent no catalog to make itself known.
    fn on_outdated(&mut self, ticket: Ticket, mut pending: PendingRequest) {
        pending.synced = None;
        self.proceed(ticket, pending);
    }

    /// Another actor or a job has done what a request was waiting for.
    pub fn on_request_done(&mut self, ticket: Ticket, done: Done) {
        let Some(mut pending) = self.requests.pending.remove(&ticket) else {
            return;
        };
        if let Err(error) = self.check_still_allowed(&pending) {
            return self.fail(pending.requester, error);
        }
        match (done, &pending.wait) {
            (Done::Synced(state), &Wait::Sync(world)) => {
                pending.synced = Some(world);
                pending.synced_state = state;
                // A repeat's answer must not be taken for that of a later sync.
                let (_, is_repeated) = pending.sync_asked;
                let fresh = is_repeated.then(|| self.host.issue_ticket());
                self.proceed(fresh.unwrap_or(ticket), pending);
            }
            (Done::Compiled(Ok(module)), _) => {
                (pending.compiled, pending.ready_at) = (Some(module), self.now);
                self.proceed(ticket, pending);
            }
            (Done::Admitted(Ok(())), _) => {
                pending.on_admitted();
                self.proceed(ticket, pending);
            }
            (Done::Outdated, _) => self.on_outdated(ticket, pending),
            (Done::Compiled(Err(error)) | Done::Admitted(Err(error)), _) => {
                self.fail(pending.requester, error)
            }
            (Done::Queried(rows), _) => self.respond_with_rows(pending.requester, rows),
            (Done::Inspected(position, hashes, room, clients), _) => {
                let state = Some((position, hashes, room));
                let mut status = self.describe_copy(&pending, state);
                status["clients"] = pending.caller.is_owner().then_some(clients).into();
                self.respond(pending.requester, Ok(status));
            }
            (Done::Logs(page), _) => self.respond(pending.requester, Ok(json!(page))),
            (Done::FailedTimers(page), _) => {
                self.respond(pending.requester, Ok(failed_timers::describe(&page)))
            }
            (Done::Outside(position, it, ancestors), _) => {
                self.on_outside(ticket, pending, position, (&it, &ancestors))
            }
            (Done::Surveyed(it), _) => self.respond(pending.requester, Ok(json!(it))),
            (Done::ClockAccepted(leap), _) => {
                let answer = leap.map(|it| json!({"leap_s": it.as_secs()}));
                self.respond(pending.requester, answer);
            }
            (Done::Founded(it), _) => self.respond(pending.requester, it.map(|()| json!({}))),
            (Done::LossNoted(worlds), _) => {
                let answer = worlds.map(|worlds| self.describe_loss(&worlds));
                self.respond(pending.requester, answer);
            }
            (Done::Started, _) => self.on_started(&pending),
            (Done::Unfillable, _) => self.on_unfillable(&pending),
            (Done::Ending(ending, reach), _) => self.on_ending(ticket, pending, ending, reach),
            (Done::Abandoning(ending), _) => self.on_abandoning(ticket, pending, ending),
            (Done::Synced(_) | Done::Watching(_) | Done::Spoilt(..), _) => {
                unreachable!("no request waits for that")
            }
        }
    }

    /// The world has a new primary.
    pub fn resume_requests(&mut self, world: WorldId) {
        self.end_disallowed_requests();
        let route = self.host.route(world);
        let mut failovers = Vec::new();
        for (&ticket, pending) in &mut self.requests.pending {
            match &mut pending.wait {
                Wait::Answer {
                    world: to,
                    input,
                    is_repeated,
                    ..
                } if *to == world => {
                    *is_repeated = true;
                    route.propose(input.clone());
                }
                Wait::Failover(_) if pending.world == Some(world) => failovers.push(ticket),
                _ => {}
            }
        }
        failovers
            .into_iter()
            .for_each(|ticket| self.proceed_with(ticket));
    }

    /// The world's executor has no state, and will not answer what it was asked.
    pub fn abandon_reads(&mut self, world: WorldId, error: &Error) {
        let is_read = |_: &_, it: &mut PendingRequest| {
            it.world == Some(world) && matches!(it.wait, Wait::Result)
        };
        for (_, pending) in self
            .requests
            .pending
            .extract_if(.., is_read)
            .collect::<Vec<_>>()
        {
            self.fail(pending.requester, error.clone());
        }
    }

    /// The world's copy has fallen asleep. A read that crossed that news is asked again, which wakes it.
    pub fn repeat_reads(&mut self, world: WorldId) {
        let is_read = |_: &_, it: &mut PendingRequest| {
            it.world == Some(world) && matches!(it.wait, Wait::Result)
        };
        for (_, pending) in Vec::from_iter(self.requests.pending.extract_if(.., is_read)) {
            // The first attempt may yet be answered.
            let ticket = self.host.issue_ticket();
            self.proceed(ticket, pending);
        }
    }

    /// The directory snapshot has gone back, so none of them may take it for current.
    pub fn unsync_requests(&mut self) {
        for pending in self.requests.pending.values_mut() {
            pending.synced.take_if(|it| *it == WorldId::DIRECTORY);
        }
    }

    /// Takes the next step of a request that was waiting, unless it has ended.
    pub fn proceed_with(&mut self, ticket: Ticket) {
        if let Some(pending) = self.requests.pending.remove(&ticket) {
            self.proceed(ticket, pending);
        }
    }

    /// Repeats or ends the requests that have waited too long. Returns whether any still wait.
    pub fn sweep_requests(&mut self) -> bool {
        self.end_disallowed_requests();
        for ticket in self.requests.pending.keys().copied().collect::<Vec<_>>() {
            if !self.follow_witness(ticket)
                && !self.follow_waking_copy(ticket)
                && let Err(error) = self.prod(ticket)
            {
                let pending = self
                    .requests
                    .pending
                    .remove(&ticket)
                    .expect("it was just prodded");
                self.fail(pending.requester, error);
            }
        }
        !self.requests.pending.is_empty()
    }

    /// Repeats what a request asked for, or says why it has waited long enough.
    fn prod(&mut self, ticket: Ticket) -> Result<(), Error> {
        self.check_requester(ticket)?;
        let (tuning, now) = (&self.process.config.tuning, self.now);
        let has_left = (self.requests.pending[&ticket].world)
            .is_some_and(|it| self.has_let_go_of(it))
            && !planted("wait-on-a-dropped-copy");
        let pending = self
            .requests
            .pending
            .get_mut(&ticket)
            .expect("only requests are prodded");
        let offered_bytes = pending.offered.as_ref().map_or(0, |it| it.len());
        let timeout = match pending.kind {
            RequestKind::Publish(_) | RequestKind::Restore { .. } if !has_left => {
                publish_timeout(offered_bytes)
            }
            RequestKind::Fleet(FleetRequest::DeleteWorld { .. }) => tuning.request_timeout * 2,
            _ => tuning.request_timeout,
        };
        let waited = now.since(pending.began_at);
        // Each pause is as long as this wait has been so far, but any repeat may be dropped, so it has a bound.
        let is_due = |asked_at: Moment| {
            let so_far = asked_at.since(pending.waiting_since);
            let is_early = now < asked_at + so_far && planted("pause-without-bound");
            now >= asked_at + tuning.input_retry.max(so_far.min(tuning.request_timeout))
                && !is_early
        };

        match &mut pending.wait {
            Wait::Answer { .. } if waited >= timeout => Err(ErrorCode::Unknown
                .because("no outcome came in time; repeat the call with the same idempotency key")),
            Wait::Upgrade(_) if waited >= timeout => Err(ErrorCode::Unknown
                .because("the upgrade is still under way; follow it in the world's status")),
            Wait::Start(_) | Wait::Ending(_) | Wait::Archive(_) | Wait::Leases { .. } => {
                self.proceed_with(ticket);
                Ok(())
            }
            Wait::Result if waited < publish_timeout(offered_bytes) => Ok(()),
            _ if waited >= timeout => {
                Err(ErrorCode::Unavailable.because("the world did not answer in time"))
            }
            &mut Wait::Sync(world) => {
                let refusal = self.host.route(world).refusal();
                let is_impatient =
                    now.since(pending.ready_at) >= timeout / UNSERVED_TIMEOUT_DIVISOR;
                if let Some(refusal) = refusal.filter(|_| is_impatient) {
                    return Err(refusal);
                }
                // A copy that has yet to be made, or has no state, drops what it is asked.
                if is_due(pending.sync_asked.0) && !planted("ask-for-sync-once") {
                    pending.sync_asked = (now, true);
                    self.sync(world, ticket);
                }
                Ok(())
            }
            Wait::Answer {
                world,
                input,
                proposed_at,
                is_repeated,
                ..
            } => {
                if is_due(*proposed_at) {
                    (*proposed_at, *is_repeated) = (now, true);
                    self.host.route(*world).propose(input.clone());
                }
                Ok(())
            }
            Wait::Failover(_) | Wait::Founding => {
                self.proceed_with(ticket);
                Ok(())
            }
            Wait::Result | Wait::Upgrade(_) | Wait::Planning => Ok(()),
        }
    }
}
