//! Making a world's HTTP calls, and repeating each until it has an outcome in the log.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_actor::{Effect, Fetch, Fetched, Pending};
use reprise_types::Moment;
use reprise_types::input::Input;
use reprise_types::outside::{Address, HttpRequest, Outcome, OutsideInput, Response, Target};
use reprise_types::probe::reached;
use reprise_world::outside::Outgoing;

use super::{Pass, Repeated};
use crate::limits::{
    FIRST_CALL_BACKOFF, MAX_CALL_BACKOFF, MAX_CALLS_PER_HOST, MAX_CALLS_PER_WORLD, MAX_TENDED_CALLS,
};

#[derive(Default)]
pub(super) struct Calls {
    pub(super) hosts: BTreeMap<String, HostCalls>,
    /// How many of all their calls hold a socket or a response.
    busy: usize,
}

#[derive(Default)]
pub(super) struct HostCalls {
    binding: Repeated,
    /// By their numbers.
    calls: BTreeMap<u64, Call>,
}

#[derive(Default)]
struct Call {
    failures: u32,
    /// When this primary first tried it. A call may have waited long before that, as in a held outbox.
    began: Option<Moment>,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Ready,
    Sent(Pending<Fetched>),
    Resting(Moment),
    Ended(Outcome<Response>, Repeated),
}

impl Calls {
    pub(super) fn is_idle(&self) -> bool {
        self.hosts.is_empty()
    }

    pub(super) fn advance(&mut self, destination: &str, pass: &mut Pass<'_, '_>) {
        let mut host = self.hosts.remove(destination).unwrap_or_default();
        let mut room = MAX_CALLS_PER_WORLD.saturating_sub(self.busy);
        self.busy -= host.busy();
        if pass.latest.outbox.queue(destination).is_some() {
            host.advance(destination, &mut room, pass);
            self.busy += host.busy();
            self.hosts.insert(destination.to_owned(), host);
        }
    }
}

impl HostCalls {
    /// How many calls hold a socket or a response.
    fn busy(&self) -> usize {
        let is_busy = |it: &&Call| matches!(it.stage, Stage::Sent(_) | Stage::Ended(..));
        self.calls.values().filter(is_busy).count()
    }

    fn advance(&mut self, destination: &str, room: &mut usize, pass: &mut Pass<'_, '_>) {
        let outbox = &pass.latest.outbox;
        let allowing = pass
            .context
            .config()
            .allowed_http
            .iter()
            .filter(|it| it.allows(destination));
        let is_named = allowing.map(reprise_actor::AllowedOrigin::is_named).max();

        // The log says that a call may leave before it does, so that a refusal is certain.
        if let Some(first) = outbox.unbound(destination, u64::MAX).next()
            && self.binding.is_due(first.number, pass.context)
        {
            pass.bind(
                first,
                outbox.last_number(),
                is_named.map(|_| Address::default()),
            );
        }

        self.calls
            .retain(|&number, _| outbox.get(destination, number).is_some());
        let (mut busy, through) = (self.busy(), pass.agreed_through);
        let queue = outbox.after(destination, 0).take(MAX_TENDED_CALLS);
        for outgoing in queue.take_while(|it| it.bound_to.is_some() && it.number <= through) {
            let Target::Http(request) = &outgoing.request.target else {
                continue;
            };
            let call = self.calls.entry(outgoing.number).or_default();
            call.review(request, pass);
            // A host may take no more than it leaves, so that those which hang leave room for another.
            if matches!(call.stage, Stage::Ready)
                && busy < MAX_CALLS_PER_HOST.min(*room)
                && outbox.is_intact(outgoing)
            {
                (busy, *room) = (busy + 1, *room - 1);
                call.began.get_or_insert(pass.context.now());
                call.stage = start(outgoing, request, is_named, pass)
                    .unwrap_or_else(|it| ended(Outcome::Unknown(it)));
            }
            if let Stage::Ended(outcome, logging) = &mut call.stage
                && logging.is_due(outgoing.number, pass.context)
            {
                let (destination, number, outcome) =
                    (destination.to_owned(), outgoing.number, outcome.clone());
                let input = OutsideInput::Fetched {
                    destination,
                    number,
                    outcome,
                };
                pass.settle(Input::from(input).into(), outgoing);
            }
        }
    }
}

impl Call {
    fn review(&mut self, request: &HttpRequest, pass: &mut Pass<'_, '_>) {
        let context = &mut *pass.context;
        if let Stage::Sent(pending) = &self.stage
            && let Some(fetched) = pending.take()
        {
            let backoff = context.jitter(FIRST_CALL_BACKOFF * (1 << self.failures.min(16)));
            self.failures += 1;
            let (outcome, least_wait) = judge(fetched);
            let began = self.began.expect("it has been sent");
            let give_up_at = began + Duration::from_secs(request.retry_for_s.into());
            self.stage = match least_wait.map(|it| it.max(backoff).min(MAX_CALL_BACKOFF)) {
                Some(wait) if context.now() + wait < give_up_at => {
                    reached("node: an HTTP call is tried again");
                    Stage::Resting(context.now() + wait)
                }
                _ => ended(outcome),
            };
        }
        if matches!(self.stage, Stage::Resting(until) if context.has_come(until)) {
            self.stage = Stage::Ready;
        }
    }
}

fn ended(outcome: Outcome<Response>) -> Stage {
    Stage::Ended(outcome, Repeated::default())
}

/// The outcome if this attempt is the last, and the least wait before another if one is worth making.
fn judge(fetched: Fetched) -> (Outcome<Response>, Option<Duration>) {
    match fetched {
        Fetched::Answered(response, retry_after) => {
            // A service says 409 while an earlier attempt with the same key is still running.
            let may_pass = matches!(response.status, 408 | 409 | 425 | 429 | 500 | 502..=504);
            (
                Outcome::Delivered(response),
                may_pass.then(|| retry_after.unwrap_or_default()),
            )
        }
        Fetched::Invalid(reason) => (Outcome::Refused(reason), None),
        Fetched::Failed(reason) => (Outcome::Unknown(reason), Some(Duration::ZERO)),
        Fetched::Hopeless(reason) => (Outcome::Unknown(reason), None),
    }
}

/// An earlier primary may have sent what this one cannot, so an error here is no refusal.
fn start(
    outgoing: &Outgoing,
    request: &HttpRequest,
    is_named: Option<bool>,
    pass: &mut Pass<'_, '_>,
) -> Result<Stage, String> {
    let (outside, context) = (pass.latest, &mut *pass.context);
    let is_named = is_named.ok_or("its host is no longer allowed")?;
    let open = |name: &str| {
        let sealed = outside.sealed_secret(name);
        let opened = sealed.and_then(|it| {
            context
                .config()
                .auth
                .open_secret(&outside.address.name, name, it)
        });
        let problem = || {
            format!("the secret `{name}` is gone, or is of another world or cluster; set it again")
        };
        opened.map(|it| it.0).ok_or_else(problem)
    };
    let secrets = request
        .secrets
        .iter()
        .map(|it| open(&it.secret))
        .collect::<Result<_, _>>()?;
    let (pending, promise) = Pending::new(context.world);
    let (request, idempotency_key) = (request.clone(), outgoing.idempotency_key());
    context.effects.push(Effect::Fetch(Box::new(Fetch {
        world: context.world,
        request,
        secrets,
        idempotency_key,
        is_named,
        promise,
    })));
    Ok(Stage::Sent(pending))
}
