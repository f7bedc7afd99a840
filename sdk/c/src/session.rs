//! A client's thread: it gives the game's requests to the Rust client, and turns what that says into events.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use reprise_client::{Client, Config, Core, Event, Expected, Shape, ViewChange};
use reprise_types::input::Invocation;
use reprise_types::protocol::Freshness;
use reprise_types::{Error, ErrorCode, Moment, RequestId, Sequence, Signature, json};
use tokio::sync::{mpsc, oneshot};

use crate::abi::{EventKind, Outcome};
use crate::event::OwnedEvent;
use crate::mailbox::{Mailbox, Ticket, lock};
use crate::rows::{Updates, describe_answer};

/// What the game asks for.
pub(crate) enum Request {
    Call {
        reducer: String,
        arguments: Arguments,
        deadline: Option<Instant>,
    },
    View(ViewChange),
    Query {
        sql: String,
        table: Option<String>,
    },
}

impl Request {
    fn deadline(&self) -> Option<Instant> {
        match self {
            Self::Call { deadline, .. } => *deadline,
            _ => None,
        }
    }

    fn needs_schema(&self) -> bool {
        matches!(
            self,
            Self::Call {
                arguments: Arguments::Json(_),
                ..
            }
        )
    }
}

/// The requests that wait for the first welcome, numbered in the order in which they were made.
#[derive(Default)]
struct Held {
    requests: BTreeMap<u64, (Ticket, Request)>,
    deadlines: BTreeSet<(Instant, u64)>,
    count: u64,
}

impl Held {
    fn add(&mut self, ticket: Ticket, request: Request) {
        self.count += 1;
        (self.deadlines).extend(request.deadline().map(|at| (at, self.count)));
        self.requests.insert(self.count, (ticket, request));
    }

    /// Waits for the next deadline, and refuses its call.
    async fn expire_next(&mut self) {
        let Some(&(deadline, number)) = self.deadlines.first() else {
            return std::future::pending().await;
        };
        tokio::time::sleep_until(deadline.into()).await;
        self.deadlines.pop_first();
        let (ticket, _) = self.requests.remove(&number).expect("it is held");
        ticket.refuse(&ErrorCode::Unavailable.because("the call's deadline passed"));
    }
}

pub(crate) enum Arguments {
    Packed(Vec<u8>),
    Json(String),
}

/// The requests that the core has, and what is kept from one update to the next.
struct Session {
    mailbox: Arc<Mailbox>,
    expected: Expected,
    updates: Updates,
    calls: BTreeMap<Sequence, Ticket>,
    views: BTreeMap<RequestId, Ticket>,
    queries: BTreeMap<RequestId, (Ticket, String, Option<&'static Shape>)>,
    /// The first `Closed` tells the game this, if the client is being closed for a reason of its own.
    trouble: Option<Error>,
    /// Takes a reason for which the client must stop.
    stop: Option<oneshot::Sender<Error>>,
}

/// Runs a client until it stops, or the game drops its end of `closing`.
pub(crate) async fn run(
    (config, world): (Config, &str),
    mailbox: Arc<Mailbox>,
    requests: &mut mpsc::UnboundedReceiver<(Ticket, Request)>,
    closing: oneshot::Receiver<()>,
) -> Result<(), Error> {
    let (stop, mut stopped) = oneshot::channel();
    let session = Arc::new(Mutex::new(Session::new(&mailbox, config.expected, stop)));
    // The game hears of waiting as an event, and so the first connection goes on for as long as it is told to wait.
    let (client, welcome) = Client::start(config.on_waiting(|_, _| {}), world)?;
    _ = mailbox.clock.set(client.clock().clone());
    let listener = session.clone();
    client.observe(move |event, core| lock(&listener).guarded(|it| it.hear(event, core)));
    let submit = |(ticket, request)| {
        let session = session.clone();
        client.drive(move |core, now| {
            lock(&session).guarded(|it| it.submit(ticket, request, core, now))
        });
    };

    // A call in JSON needs the schema, so it and all that follows it wait for the first welcome.
    let (mut is_welcomed, mut held) = (false, Held::default());
    tokio::pin!(welcome, closing);
    let trouble = loop {
        tokio::select! {
            biased;
            trouble = &mut stopped => break Some(trouble.unwrap_or_else(|_| crate::broken())),
            welcomed = &mut welcome, if !is_welcomed => match welcomed {
                Ok(()) => {
                    is_welcomed = true;
                    std::mem::take(&mut held).requests.into_values().for_each(submit);
                }
                Err(error) => break Some(error),
            },
            () = held.expire_next() => {}
            Some((ticket, request)) = requests.recv() => {
                match !is_welcomed && (request.needs_schema() || !held.requests.is_empty()) {
                    true => held.add(ticket, request),
                    false => submit((ticket, request)),
                }
            }
            () = client.stopped() => break Some(crate::broken()),
            _ = &mut closing => break None,
        }
    };
    lock(&session).trouble.clone_from(&trouble);
    client.close().await;
    mailbox.end(trouble.as_ref());
    Ok(())
}

impl Session {
    fn new(mailbox: &Arc<Mailbox>, expected: Expected, stop: oneshot::Sender<Error>) -> Self {
        Self {
            mailbox: mailbox.clone(),
            expected,
            updates: Updates::new(expected),
            calls: BTreeMap::new(),
            views: BTreeMap::new(),
            queries: BTreeMap::new(),
            trouble: None,
            stop: Some(stop),
        }
    }

    /// After a panic the game's rows may lack an update, so the client stops, and says nothing more of them.
    fn guarded(&mut self, act: impl FnOnce(&mut Self) -> Result<(), Error>) {
        let acted = catch_unwind(AssertUnwindSafe(|| act(self)));
        if let Err(error) = acted.unwrap_or_else(|_| Err(crate::broken())) {
            self.end(Some(&error));
        }
    }

    /// What is unsettled is dropped, and so becomes unknown.
    fn end(&mut self, reason: Option<&Error>) {
        let reason = reason.or(self.trouble.as_ref()).cloned();
        self.mailbox.end(reason.as_ref());
        (self.calls, self.views, self.queries) = Default::default();
        if let Some((stop, reason)) = self.stop.take().zip(reason) {
            _ = stop.send(reason);
        }
    }

    fn submit(
        &mut self,
        mut ticket: Ticket,
        request: Request,
        core: &mut Core,
        now: Moment,
    ) -> Result<(), Error> {
        if self.stop.is_none() {
            return Ok(());
        }
        match request {
            Request::Call {
                reducer,
                arguments,
                deadline,
            } => match invocation(reducer, arguments, core) {
                Ok(invocation) => {
                    let deadline =
                        deadline.map(|it| now + it.saturating_duration_since(Instant::now()));
                    ticket.is_started = true;
                    self.calls.insert(core.call(invocation, deadline), ticket);
                }
                Err(error) => ticket.refuse(&error),
            },
            Request::View(change) => _ = self.views.insert(core.change_view(change), ticket),
            Request::Query { sql, table } => match table.map(|it| self.shape(&it)).transpose() {
                Ok(shape) => {
                    let request = core.query(sql.clone(), Freshness::Latest);
                    self.queries.insert(request, (ticket, sql, shape));
                }
                Err(error) => ticket.refuse(&error),
            },
        }
        Ok(())
    }

    fn shape(&self, table: &str) -> Result<&'static Shape, Error> {
        let undeclared =
            || ErrorCode::BadQuery.because(format!("the options declare no table `{table}`"));
        (self.expected.tables.iter().find(|it| it.table == table)).ok_or_else(undeclared)
    }

    fn hear(&mut self, event: &Event, core: &Core) -> Result<(), Error> {
        if self.stop.is_none() {
            return Ok(());
        }
        let with = |kind, error| OwnedEvent::new(kind).with_error(error);
        let told = match event {
            Event::Connected { url, identity, .. } => {
                let mut it = OwnedEvent::new(EventKind::Connected).with_text(url);
                it.event.identity = identity.0.to_be_bytes();
                it.event.token = it.arena.text(core.token().unwrap_or_default());
                it
            }
            Event::Disconnected(error) => with(EventKind::Disconnected, error),
            Event::Waiting { reason, retry_in } => {
                with(EventKind::Waiting, &reason.clone().retry_after(*retry_in))
            }
            Event::Updated {
                position,
                missed_events,
            } => {
                self.mailbox.wait_for_room();
                let mut it = self.updates.describe(core.cache())?;
                (it.event.position, it.event.missed_events) = (position.0, *missed_events);
                it.event.time_us = core.clock().updated_at().unwrap_or_default().0;
                it
            }
            Event::ViewLost(error) => with(EventKind::ViewLost, error),
            Event::QueryLost { sql, error } => with(EventKind::QueryLost, error).with_text(sql),
            Event::Closed(reason) => {
                self.end(reason.as_ref());
                return Ok(());
            }
            Event::Settled { .. } | Event::ViewChanged { .. } | Event::Rows { .. } => {
                self.settle(event, core);
                return Ok(());
            }
        };
        self.mailbox.put(told);
        Ok(())
    }

    fn settle(&mut self, event: &Event, core: &Core) -> Option<()> {
        let (ticket, settled) = match event {
            Event::Settled { call, verdict } => (
                self.calls.remove(call)?,
                Ok(OwnedEvent::of_verdict(verdict)),
            ),
            Event::ViewChanged { request, result } => {
                let settled = result.clone().map(|position| {
                    let mut it = OwnedEvent::new(EventKind::Settled);
                    it.event.position = position.0;
                    it
                });
                (self.views.remove(request)?, settled)
            }
            Event::Rows { request, result } => {
                let (ticket, sql, shape) = self.queries.remove(request)?;
                let found = result.as_ref().map_err(Error::clone);
                (
                    ticket,
                    found.and_then(|it| describe_answer(it, (&sql, shape), &self.expected, core)),
                )
            }
            _ => return None,
        };
        match settled {
            // The core gives up what is left when it is closed, and does not know why that was.
            Ok(it) if it.event.outcome != Outcome::Refused || self.trouble.is_none() => {
                ticket.settle(it)
            }
            other => ticket.refuse(self.trouble.as_ref().or(other.as_ref().err())?),
        }
        Some(())
    }
}

fn invocation(reducer: String, arguments: Arguments, core: &Core) -> Result<Invocation, Error> {
    match arguments {
        Arguments::Packed(packed) => Ok(Invocation {
            reducer,
            arguments: packed.into(),
        }),
        Arguments::Json(text) => {
            let unknown =
                || ErrorCode::UnknownReducer.because(format!("there is no reducer `{reducer}`"));
            let live = core
                .schema()
                .reducer(core.schema().reducer_id(&reducer).ok_or_else(unknown)?);
            let arguments = json::pack_arguments_text(live, text.as_bytes())?;
            Ok(Invocation { reducer, arguments }.signed(Signature::of(live)))
        }
    }
}

/// How long a look-up of a node's name, which cannot be interrupted, may keep a client's thread from ending.
pub(crate) const LOOKUP_LINGER: Duration = Duration::from_millis(100);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_wait_for_the_first_welcome_are_refused_when_their_time_is_up() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let config = Config::new([format!("http://{}", silent.local_addr().unwrap())]);
        let (mailbox, (send, mut requests)) =
            (Arc::<Mailbox>::default(), mpsc::unbounded_channel());
        let json = || Arguments::Json("{}".into());
        for (number, arguments, timeout_ms) in [
            (1, json(), 0),
            (2, json(), 1),
            (3, Arguments::Packed(Vec::new()), 2),
        ] {
            let call = crate::call("dig".into(), arguments, timeout_ms);
            assert!(send.send((Ticket::new(number, &mailbox), call)).is_ok());
        }
        let (close, closing) = oneshot::channel();

        let events = std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut runtime = tokio::runtime::Builder::new_current_thread();
                let running = run((config, "mine"), mailbox.clone(), &mut requests, closing);
                runtime.enable_all().build().unwrap().block_on(running)
            });
            let next = || {
                mailbox.wait(Duration::from_secs(60));
                let event = mailbox.take().unwrap().event;
                (event.kind, event.request, event.outcome)
            };
            let events = [next(), next()];
            drop(close);
            events
        });

        assert_eq!(
            events,
            [2, 3].map(|it| (EventKind::Settled, it, Outcome::Refused))
        );
    }

    #[test]
    fn a_panic_on_the_clients_thread_closes_it_and_leaves_its_calls_unknown() {
        let (mailbox, (stop, mut stopped)) = (Arc::<Mailbox>::default(), oneshot::channel());
        let config = Config::new(["http://127.0.0.1:1"]);
        let mut session = Session::new(&mailbox, config.expected, stop);
        let mut core = Core::new(config, 1, Moment(0));
        let call = || crate::call("dig".into(), Arguments::Packed(Vec::new()), 0);
        session.guarded(|it| it.submit(Ticket::new(1, &mailbox), call(), &mut core, Moment(0)));

        session.guarded(|_| panic!("a bug"));
        session.guarded(|it| it.submit(Ticket::new(2, &mailbox), call(), &mut core, Moment(0)));
        session.guarded(|it| it.hear(&Event::Disconnected(crate::closed()), &core));

        let events = std::iter::from_fn(|| mailbox.take()).map(|it| it.event);
        let expected = [
            (EventKind::Closed, 0, Outcome::Ok),
            (EventKind::Settled, 1, Outcome::Unknown),
            (EventKind::Settled, 2, Outcome::Refused),
        ];
        assert!(
            events
                .map(|it| (it.kind, it.request, it.outcome))
                .eq(expected)
        );
        assert_eq!(stopped.try_recv(), Ok(crate::broken()));
    }
}
