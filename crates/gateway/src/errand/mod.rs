//! Requests that stand alone: everything over HTTP, and one-off queries on a WebSocket.
//!
//! An errand does what it can, and waits for whatever it lacks. When that comes it starts again from
//! the top; see [`steps`].

mod answers;
mod by_name;
mod cut_off;
mod deletion;
mod fleet;
mod inquiry;
mod load;
mod losses;
mod naming;
mod publish;
mod quotas;
mod reads;
mod responses;
mod room;
mod shares;
mod steps;
mod tokens;

use std::net::IpAddr;
use std::sync::Arc;

use reprise_actor::{
    Awaited, Done, Effect, FleetRequest, Proposal, Request, RequestKind, Reservation, Ticket,
};
use reprise_auth::{Bearer, Need};
use reprise_sandbox::Module;
use reprise_types::limits::MAX_QUERIES_IN_FLIGHT;
use reprise_types::probe::planted;
use reprise_types::protocol::Freshness;
use reprise_types::{
    Bytes, Epoch, Error, ErrorCode, Identity, Moment, Position, RequestId, Type, WorldId,
    WorldNonce,
};
use serde_json::Value as Json;

use self::deletion::Deletion;
pub(super) use self::naming::Arrivals;
pub(super) use self::room::Room;
pub(crate) use self::shares::Share;
use self::steps::Stepped;
use super::{Gateway, describe};
use crate::limits::{MAX_ERRANDS, PUBLISH_TIMEOUT};

/// An errand that has changed nothing gives up this many times sooner on a copy that is not serving.
const IMPATIENCE: u32 = 5;

pub(super) struct Errand {
    asker: Asker,
    caller: Identity,
    /// What the caller has yet to be allowed.
    unchecked: Option<(Bearer, Need)>,
    /// Whether it has been allowed by a token that may yet be revoked.
    is_revocable: bool,
    /// Whether the game need not be asked, or has said that the caller may come in.
    is_admitted: bool,
    name: String,
    nonce: Option<WorldNonce>,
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
    /// The last world that this node was brought up to date with for the errand's sake.
    synced: Option<WorldId>,
    /// When the sync that it waits for was last asked for, and whether that was a repeat.
    sync_asked: (Moment, bool),
    /// The module of a publish, once it is known to be fit.
    compiled: Option<Arc<Module>>,
    /// Whether the quota that must be recorded before its own input has been.
    has_kept_quota: bool,
    /// Whether its key has been found to have no receipt, if it is large enough to ask.
    has_inquired: bool,
    /// The module that a job is to compile. If the errand ends first, the job is left with nothing.
    offered: Option<Arc<Bytes>>,
    /// The key of an attempt that was packed for another module. The next has the same.
    earlier_key: Option<u128>,
    /// What it has read for it, which stops if the errand ends first.
    awaited: Awaited,
    wait: Wait,
}

#[derive(Clone, Copy)]
enum Asker {
    /// With the world that it names, if this node knew of it when it came, and its address.
    Http(RequestId, Option<WorldId>, Option<IpAddr>),
    Client(Ticket, RequestId),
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

impl Gateway {
    pub(super) fn on_request(&mut self, id: RequestId, request: Request) {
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
        let asker = Asker::Http(id, self.listing.world(&world), address);
        match caller {
            Ok(caller) => self.begin(asker, caller, (world, nonce), None, kind),
            Err(error) => self.fail(asker, error),
        }
    }

    pub(super) fn on_query(
        &mut self,
        slot: usize,
        id: RequestId,
        sql: String,
        freshness: Freshness,
    ) {
        let asker = Asker::Client(self.connections[slot].ticket, id);
        let player = self.connections[slot].player();
        player.queries_in_flight += 1;
        if player.queries_in_flight > MAX_QUERIES_IN_FLIGHT {
            return self.fail(
                asker,
                ErrorCode::Overloaded.because("too many queries are waiting"),
            );
        }
        let (caller, world) = (player.identity, Some(player.world));
        self.begin(
            asker,
            (caller, None),
            (String::new(), None),
            world,
            RequestKind::Sql {
                sql,
                arguments: Vec::new(),
                freshness,
            },
        );
    }

    fn begin(
        &mut self,
        asker: Asker,
        (caller, unchecked): (Identity, Option<(Bearer, Need)>),
        (name, nonce): (String, Option<WorldNonce>),
        world: Option<WorldId>,
        kind: RequestKind,
    ) {
        if self.errands.len() >= MAX_ERRANDS {
            let error = ErrorCode::Overloaded.because("too many requests are waiting");
            return self.fail(
                asker,
                error.retry_after(self.process.config.tuning.input_retry),
            );
        }
        let party = self.party_of(asker, caller);
        let errand = Errand {
            asker,
            caller,
            unchecked,
            is_revocable: false,
            is_admitted: caller.is_owner() || matches!(asker, Asker::Client(..)),
            name,
            nonce,
            paused_at: self.process.pulse.recent_pause(self.now),
            world,
            kind,
            began_at: self.now,
            ready_at: self.now,
            waiting_since: self.now,
            synced: None,
            sync_asked: (self.now, false),
            compiled: None,
            has_kept_quota: false,
            has_inquired: false,
            offered: None,
            earlier_key: None,
            awaited: Awaited::new(&self.process.unsent, party),
            wait: Wait::Result,
        };
        let ticket = self.issue_ticket(0);
        self.proceed(ticket, errand);
    }

    fn proceed(&mut self, ticket: Ticket, mut errand: Errand) {
        let stepped = self.step(ticket, &mut errand);
        self.act_on(ticket, errand, stepped);
    }

    fn act_on(&mut self, ticket: Ticket, mut errand: Errand, stepped: Stepped) {
        match stepped {
            Ok(Step::Wait(wait)) => {
                (errand.wait, errand.sync_asked) = (wait, (self.now, false));
                errand.waiting_since = self.now;
                if let Wait::Sync(world) = errand.wait
                    && let Some(refusal) = self.venues.get(world).cut_off()
                    && let Some(error) = errand.give_up(world, &refusal)
                {
                    return self.fail(errand.asker, error);
                }
                self.errands.insert(ticket, errand);
                self.keep_sweeping();
            }
            Ok(Step::Respond(json)) => self.respond(errand.asker, Ok(json)),
            Ok(Step::Redirect(url)) => match errand.asker {
                Asker::Http(id, ..) => self.effects.push(Effect::Redirect(id, url)),
                asker => self.fail(asker, ErrorCode::Unavailable.because(format!("ask {url}"))),
            },
            Err(error) => self.fail(errand.asker, error),
        }
    }

    pub(super) fn on_errand_done(&mut self, ticket: Ticket, done: Done) {
        let Some(mut errand) = self.errands.remove(&ticket) else {
            return;
        };
        if let Err(error) = self.check_still_allowed(&errand) {
            return self.fail(errand.asker, error);
        }
        match (done, &errand.wait) {
            (Done::Synced, &Wait::Sync(world)) => {
                errand.synced = Some(world);
                // A repeat's answer must not be taken for that of a later sync.
                let (_, is_repeated) = errand.sync_asked;
                let ticket = if is_repeated {
                    self.issue_ticket(0)
                } else {
                    ticket
                };
                self.proceed(ticket, errand);
            }
            (Done::Compiled(Ok(module)), _) => {
                (errand.compiled, errand.ready_at) = (Some(module), self.now);
                self.proceed(ticket, errand);
            }
            (Done::Admitted(Ok(())), _) => {
                errand.is_admitted = true;
                self.proceed(ticket, errand);
            }
            (Done::Outdated, _) => self.proceed(ticket, errand),
            (Done::Compiled(Err(error)) | Done::Admitted(Err(error)), _) => {
                self.fail(errand.asker, error)
            }
            (Done::Queried(rows), _) => self.respond_with_rows(errand.asker, rows),
            (Done::Inspected(position, hashes, room), _) => {
                let status =
                    self.describe_copy(errand.world, errand.caller, Some((position, hashes, room)));
                self.respond(errand.asker, Ok(status));
            }
            (
                Done::Logs {
                    since,
                    position,
                    lines,
                },
                _,
            ) => {
                self.respond(errand.asker, Ok(describe::logs(since, position, &lines)));
            }
            (Done::Surveyed(it), _) => self.respond(errand.asker, Ok(serde_json::json!(it))),
            (Done::LossNoted(worlds), _) => {
                let answer = worlds.map(|worlds| self.describe_loss(&worlds));
                self.respond(errand.asker, answer);
            }
            (Done::Started, _) => self.on_started(&errand),
            (Done::Ending(ending, reach), _) => self.on_ending(ticket, errand, ending, reach),
            (Done::Abandoning(ending), _) => self.on_abandoning(ticket, errand, ending),
            (Done::Synced | Done::Watching(_) | Done::Spoilt(..), _) => {
                unreachable!("no errand waits for that")
            }
        }
    }

    /// The world has a new primary.
    pub(super) fn resume_errands(&mut self, world: WorldId) {
        self.end_disallowed_errands();
        let venue = self.venues.get(world);
        let mut failovers = Vec::new();
        for (&ticket, errand) in &mut self.errands {
            match &mut errand.wait {
                Wait::Answer {
                    world: to,
                    input,
                    is_repeated,
                    ..
                } if *to == world => {
                    *is_repeated = true;
                    venue.proposals.push(input.clone());
                }
                Wait::Failover(_) if errand.world == Some(world) => failovers.push(ticket),
                _ => {}
            }
        }
        failovers
            .into_iter()
            .for_each(|ticket| self.proceed_with(ticket));
    }

    /// The world's executor has no state, and will not answer what it was asked.
    pub(super) fn abandon_reads(&mut self, world: WorldId, error: &Error) {
        let is_read =
            |_: &_, it: &mut Errand| it.world == Some(world) && matches!(it.wait, Wait::Result);
        for (_, errand) in self.errands.extract_if(.., is_read).collect::<Vec<_>>() {
            self.fail(errand.asker, error.clone());
        }
    }

    /// The listing has gone back, so none of them may take it for current.
    pub(super) fn unsync_errands(&mut self) {
        for errand in self.errands.values_mut() {
            errand.synced.take_if(|it| *it == WorldId::DIRECTORY);
        }
    }

    pub(super) fn proceed_with(&mut self, ticket: Ticket) {
        if let Some(errand) = self.errands.remove(&ticket) {
            self.proceed(ticket, errand);
        }
    }

    pub(super) fn sweep_errands(&mut self) -> bool {
        self.end_disallowed_errands();
        for ticket in self.errands.keys().copied().collect::<Vec<_>>() {
            if let Err(error) = self.prod(ticket) {
                let errand = self.errands.remove(&ticket).expect("it was just prodded");
                self.fail_or_show_less(errand, error);
            }
        }
        !self.errands.is_empty()
    }

    /// Repeats what an errand asked for, or says why it has waited long enough.
    fn prod(&mut self, ticket: Ticket) -> Result<(), Error> {
        self.check_asker(ticket)?;
        let (tuning, now) = (&self.process.config.tuning, self.now);
        let has_left = (self.errands[&ticket].world).is_some_and(|it| self.has_let_go_of(it))
            && !planted("wait-on-a-dropped-copy");
        let errand = self
            .errands
            .get_mut(&ticket)
            .expect("only errands are prodded");
        let timeout = match errand.kind {
            RequestKind::Publish(_) | RequestKind::Restore { .. } if !has_left => PUBLISH_TIMEOUT,
            RequestKind::Fleet(FleetRequest::DeleteWorld { .. }) => tuning.request_timeout * 2,
            _ => tuning.request_timeout,
        };
        let waited = now.since(errand.began_at);
        // Each pause is as long as this wait has been so far, but any repeat may be dropped, so it has a bound.
        let is_due = |asked_at: Moment| {
            let so_far = asked_at.since(errand.waiting_since);
            let is_early = now < asked_at + so_far && planted("pause-without-bound");
            now >= asked_at + tuning.input_retry.max(so_far.min(tuning.request_timeout))
                && !is_early
        };

        match &mut errand.wait {
            Wait::Answer { .. } if waited >= timeout => Err(ErrorCode::Unknown
                .because("no outcome came in time; repeat the call with the same idempotency key")),
            Wait::Upgrade(_) if waited >= timeout => Err(ErrorCode::Unknown
                .because("the upgrade is still under way; follow it in the world's status")),
            Wait::Start(_) | Wait::Ending(_) | Wait::Leases { .. } => {
                self.proceed_with(ticket);
                Ok(())
            }
            Wait::Result if waited < PUBLISH_TIMEOUT => Ok(()),
            _ if waited >= timeout => {
                Err(ErrorCode::Unavailable.because("the world did not answer in time"))
            }
            &mut Wait::Sync(world) => {
                let refusal = self.venues.get(world).refusal();
                let is_impatient = now.since(errand.ready_at) >= timeout / IMPATIENCE;
                if let Some(refusal) = refusal.filter(|_| is_impatient) {
                    return Err(refusal);
                }
                // A copy that has yet to be made, or has no state, drops what it is asked.
                if is_due(errand.sync_asked.0) && !planted("ask-for-sync-once") {
                    errand.sync_asked = (now, true);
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
                    self.venues.get(*world).proposals.push(input.clone());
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
