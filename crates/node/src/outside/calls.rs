//! Making a world's HTTP calls, and repeating each until it has an outcome in the log.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_actor::metrics::FailedAttempt;
use reprise_actor::{Effect, Fetch, Fetched, Pending, Report};
use reprise_types::Moment;
use reprise_types::input::Input;
use reprise_types::outside::{Address, HttpRequest, Outcome, OutsideInput, Response, Target};
use reprise_types::probe::reached;
use reprise_world::outside::Outgoing;

use super::{Pass, Repeated};
use crate::host::context::Context;
use crate::limits::{
    FIRST_CALL_BACKOFF, MAX_CALL_BACKOFF, MAX_CALLS_PER_HOST, MAX_CALLS_PER_WORLD,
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
    /// Those that hold a socket or a response, by their numbers.
    busy: BTreeMap<u64, (Call, Stage)>,
    /// Those that are to be tried again, by when that is due and then by their numbers.
    resting: BTreeMap<(Moment, u64), Call>,
    /// No later call has been tried.
    tried_through: u64,
    /// Whether the last attempt was a retry. Retries and new calls take turns, so that neither holds up the other.
    has_just_retried: bool,
}

#[derive(Clone, Copy)]
struct Call {
    failures: u32,
    /// When this primary first tried it. A call may have waited long before that, as in a held outbox.
    began: Moment,
}

enum Stage {
    Sent(Pending<Fetched>),
    Ended(Outcome<Response>, Repeated),
}

impl Calls {
    pub(super) fn is_idle(&self) -> bool {
        self.hosts.is_empty()
    }

    pub(super) fn advance(&mut self, destination: &str, pass: &mut Pass<'_, '_>) {
        let mut host = self.hosts.remove(destination).unwrap_or_default();
        self.busy -= host.busy.len();
        if pass.latest.outbox.queue(destination).is_some() {
            host.advance(
                destination,
                MAX_CALLS_PER_WORLD.saturating_sub(self.busy),
                pass,
            );
            self.busy += host.busy.len();
            self.hosts.insert(destination.to_owned(), host);
        }
    }
}

impl HostCalls {
    /// The `room` is what the world's other hosts have left.
    fn advance(&mut self, destination: &str, room: usize, pass: &mut Pass<'_, '_>) {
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

        self.review(destination, pass);
        // A host may take no more than it leaves, so that those which hang leave room for another.
        while self.busy.len() < MAX_CALLS_PER_HOST.min(room.div_ceil(2))
            && let Some((number, mut call)) = self.next(destination, pass)
        {
            // An earlier primary's outcome may have settled it meanwhile.
            if let Some(outgoing) = outbox
                .get(destination, number)
                .filter(|it| outbox.is_intact(it))
                && let Target::Http(request) = &outgoing.request.target
            {
                if call.failures == 0 {
                    call.began = pass.context.now();
                }
                match start(outgoing, request, is_named, pass) {
                    Ok(Some(pending)) => _ = self.busy.insert(number, (call, Stage::Sent(pending))),
                    Ok(None) => {
                        let due = pass.context.now() + pass.context.tuning().request_timeout / 4;
                        self.resting.insert((due, number), call);
                    }
                    Err(problem) => {
                        self.busy
                            .insert(number, (call, ended(Outcome::Unknown(problem))));
                        pass.context.again();
                    }
                }
            }
        }
    }

    /// Takes in the answers that have come, and logs the outcomes.
    fn review(&mut self, destination: &str, pass: &mut Pass<'_, '_>) {
        let outbox = &pass.latest.outbox;
        self.busy.retain(|&number, (call, stage)| {
            let Some(outgoing) = outbox.get(destination, number) else {
                return false;
            };
            if let (Stage::Sent(pending), Target::Http(request)) =
                (&*stage, &outgoing.request.target)
                && let Some(fetched) = pending.take()
            {
                let (outcome, least_wait) = judge(fetched);
                if let Some(due) =
                    least_wait.and_then(|it| call.retry_at(it, request, pass.context))
                {
                    reached("node: an HTTP call is tried again");
                    report_attempt((destination, number), call.failures, &outcome, pass);
                    self.resting.insert((due, number), *call);
                    // Its place may be what another host's calls are waiting for.
                    pass.context.again();
                    return false;
                }
                *stage = ended(outcome);
            }
            if let Stage::Ended(outcome, logging) = stage
                && logging.is_due(number, pass.context)
            {
                let input = OutsideInput::Fetched {
                    destination: destination.to_owned(),
                    number,
                    outcome: outcome.clone(),
                };
                pass.settle(Input::from(input).into(), outgoing);
            }
            true
        });
    }

    /// The number of the call whose turn it is, if any may leave now.
    fn next(&mut self, destination: &str, pass: &mut Pass<'_, '_>) -> Option<(u64, Call)> {
        let untried = pass
            .latest
            .outbox
            .after(destination, self.tried_through)
            .next();
        let untried =
            untried.filter(|it| it.bound_to.is_some() && it.number <= pass.agreed_through);
        let due = self
            .resting
            .first_entry()
            .filter(|it| pass.context.has_come(it.key().0));
        let retry = due.filter(|_| untried.is_none() || !self.has_just_retried);
        self.has_just_retried = retry.is_some();
        if let Some(retry) = retry {
            return Some((retry.key().1, retry.remove()));
        }
        self.tried_through = untried?.number;
        Some((
            self.tried_through,
            Call {
                failures: 0,
                began: pass.context.now(),
            },
        ))
    }
}

impl Call {
    /// An attempt has failed. Returns when to make the next, unless the call's time is up by then.
    fn retry_at(
        &mut self,
        least_wait: Duration,
        request: &HttpRequest,
        context: &mut Context<'_>,
    ) -> Option<Moment> {
        let backoff = context.jitter(FIRST_CALL_BACKOFF * (1 << self.failures.min(16)));
        self.failures += 1;
        let due = context.now() + least_wait.max(backoff).min(MAX_CALL_BACKOFF);
        (due < self.began + Duration::from_secs(request.retry_for_s.into())).then_some(due)
    }
}

/// Says why a call is to be tried again, which its world's log will not.
fn report_attempt(
    (destination, number): (&str, u64),
    attempts: u32,
    outcome: &Outcome<Response>,
    pass: &mut Pass<'_, '_>,
) {
    let error = match outcome {
        Outcome::Delivered(response) => format!("it answered {}", response.status),
        Outcome::Refused(reason) | Outcome::Unknown(reason) => reason.clone(),
    };
    let problem = format!("a call to {destination:?} will be tried again: {error:?}");
    let (world, destination) = (pass.context.world, destination.to_owned());
    let attempt = FailedAttempt {
        destination,
        attempts,
        error,
    };
    let meter = pass.context.host.process.metrics.meter(world);
    if meter.failed_attempts().add(number, attempt, pass.latest) {
        let report = Report::HttpCallFailing { world, problem };
        pass.context.effects.push(Effect::Report(report));
    }
}

fn ended(outcome: Outcome<Response>) -> Stage {
    Stage::Ended(outcome, Repeated::default())
}

/// The outcome if this attempt is the last, and the least wait before another if one is worth making.
fn judge(fetched: Fetched) -> (Outcome<Response>, Option<Duration>) {
    match fetched {
        Fetched::Answered(response, retry_after) => {
            let may_pass = Fetched::may_pass(response.status);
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

/// An earlier primary may have sent what this one cannot, so an error here is no refusal. With `None`, it must wait.
fn start(
    outgoing: &Outgoing,
    request: &HttpRequest,
    is_named: Option<bool>,
    pass: &mut Pass<'_, '_>,
) -> Result<Option<Pending<Fetched>>, String> {
    let (outside, context) = (pass.latest, &mut *pass.context);
    let is_named = is_named.ok_or("its host is no longer allowed")?;
    let open = |name: &str| {
        let sealed = outside.sealed_secret(name);
        let sealed = sealed.ok_or_else(|| format!("the secret `{name}` is gone"))?;
        let opened = (context.config().auth).open_secret(&outside.address.name, name, sealed);
        Ok(opened.map(|it| it.0))
    };
    let secrets = request.secrets.iter().map(|it| open(&it.secret));
    // A restore has brought one that was sealed for another name or key, and the operator has yet to set it again.
    let Some(secrets) = secrets.collect::<Result<Option<_>, String>>()? else {
        return Ok(None);
    };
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
    Ok(Some(pending))
}
