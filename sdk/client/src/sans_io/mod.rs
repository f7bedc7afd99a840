//! The client without its sockets or its clock.

mod calls;
mod change;
mod fit;
mod link;
mod nodes;
mod outbox;
mod queries;
mod refresh;
mod refusals;
mod search;
mod spoilt;
mod verdicts;
mod view;
mod vouching;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::{ClientMessage, Freshness};
use reprise_types::{
    Bytes, Error, ErrorCode, Identity, Moment, Position, QueryId, RequestId, Schema, Sequence,
    Table,
};

use crate::limits::{MAX_EARLY_BYTES, REFUSAL_PAUSE};
use crate::{Cache, Clock, Config, Event, LinkId, Output};
use calls::Calls;
pub use change::ViewChange;
use link::{Link, Phase};
use nodes::Nodes;
use outbox::Outbox;
use queries::Queries;
use view::View;
use watch::Watch;

/// One client of one world: everything that it decides, and none of its I/O.
///
/// The user makes requests, and the driver reports on the links with the `handle_*` methods. After
/// either, and at [`deadline`](Self::deadline), call [`poll`](Self::poll) until it returns `None`.
/// Messages are read one at a time as their events are polled, so at each event the cache is as that
/// event left it.
#[derive(Debug)]
pub struct Core {
    config: Config,
    random: ChaCha8Rng,
    nodes: Nodes,
    /// The one on which the client last said hello, unless it has left that.
    link: Option<Link>,
    /// Those on which it has not, oldest first.
    attempts: Vec<Link>,
    /// Whether it has no link, or one that is in doubt or cut off.
    needs_link: bool,
    /// The node whose invitation it is taking up.
    invited_to: Option<String>,
    /// How many links there have been.
    links: u32,
    /// How many have had a hello. Each one's number among those is its attachment to the session.
    hellos: u64,
    watch: Watch,
    clock: Clock,
    claim: Claim,
    identity: Option<Identity>,
    /// When a refusal begins to call for another token. None does once a fresh token has been refused.
    token_stale_at: Option<Moment>,
    /// When a node first denied the world or the token, if none has welcomed the client since.
    shut_out_since: Option<Moment>,
    /// When it was first ready to believe them.
    last_round_began: Option<Moment>,
    /// The newest that a node has sent. The cache's follows it once the view is restored.
    schema: Arc<Schema>,
    /// Tables that the game reads without bindings, as they were when it began to.
    relied_on: Vec<Table>,
    widened: Vec<crate::expected::Widened>,
    /// Why the client has stopped for good, if it has.
    ended: Option<Error>,
    /// Whether the last node to accept a view spoke minor version 3.
    has_newer_view: bool,
    /// Why a node last closed a link.
    last_refusal: Option<Error>,

    calls: Calls,
    view: View,
    queries: Queries,
    requests: RequestId,
    outbox: Outbox,
}

impl Core {
    /// A client that connects at its first poll. No two clients of a player may share a `seed`.
    pub fn new(config: Config, seed: u64, now: Moment) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            nodes: Nodes::new(&config.nodes, seed),
            link: None,
            attempts: Vec::new(),
            needs_link: false,
            invited_to: None,
            links: 0,
            hellos: 0,
            watch: Watch::new(config.patience, now),
            clock: Clock::default(),
            claim: new_claim(&mut random),
            identity: None,
            token_stale_at: Some(now),
            shut_out_since: None,
            last_round_began: None,
            schema: Arc::default(),
            relied_on: Vec::new(),
            widened: Vec::new(),
            ended: None,
            has_newer_view: false,
            last_refusal: None,
            calls: Calls::default(),
            view: View::new(seed),
            queries: Queries::default(),
            requests: RequestId(0),
            outbox: Outbox::default(),
            config: Config {
                token: config.token.filter(|token| !token.is_empty()),
                ..config
            },
            random,
        }
    }

    /// Runs a reducer, after this client's earlier calls. [`Event::Settled`] says what came of it.
    ///
    /// The client keeps trying until it knows, or until `deadline`. The arguments are taken to be
    /// packed for the reducer as [`schema`](Self::schema) has it, unless the call is
    /// [signed](Invocation::signed). It is refused if an upgrade changes that before it runs.
    pub fn call(&mut self, invocation: Invocation, deadline: Option<Moment>) -> Sequence {
        self.calls.add(invocation, deadline, &mut self.outbox)
    }

    /// Why a node last turned the client away, if any has.
    pub fn last_refusal(&self) -> Option<&Error> {
        self.last_refusal.as_ref()
    }

    /// Changes the view, after earlier changes. [`Event::ViewChanged`] says when it has.
    pub fn change_view(&mut self, change: ViewChange) -> RequestId {
        let request = self.next_request();
        if let Err(error) = self.view.change(request, change) {
            let result = Err(error);
            self.outbox.tell(Event::ViewChanged { request, result });
        }
        request
    }

    /// Runs a query once. [`Event::Rows`] brings the answer.
    pub fn query(&mut self, sql: String, freshness: Freshness) -> RequestId {
        let request = self.next_request();
        if let Err(error) = self.queries.add(request, sql, freshness) {
            let result = Err(error);
            self.outbox.tell(Event::Rows { request, result });
        }
        request
    }

    /// Ends the session. Calls that were sent and are not yet settled become unknown.
    pub fn close(&mut self) {
        if let Some(link) = self.link_in(Phase::Welcomed) {
            // Calls that the game has just made have not been polled for.
            while let Some(call) = self.calls.next_attempt() {
                self.outbox.send(link, &call);
            }
            self.outbox.send(link, &ClientMessage::Goodbye);
        }
        self.end(None);
    }

    /// The rows in the view.
    pub fn cache(&self) -> &Cache {
        &self.view.cache
    }

    /// The newest schema that a node has sent. The cache's follows it once the view is restored.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// Where the view stands. It goes down only if the cluster has been founded again.
    pub fn position(&self) -> Position {
        self.view.position
    }

    /// The queries whose rows are in the cache.
    pub fn view(&self) -> impl Iterator<Item = (QueryId, &str)> {
        let cached = self.view.queries.iter().filter(|_| !self.view.is_set_aside);
        cached.map(|(id, sql)| (*id, sql.as_str()))
    }

    /// Whether a node is keeping the view up to date.
    pub fn is_live(&self) -> bool {
        self.view.is_live()
    }

    /// The world's clock, as far as the client can tell.
    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    /// How long the node takes to answer a ping, once a socket has opened.
    pub fn round_trip(&self) -> Option<Duration> {
        self.clock.round_trip()
    }

    /// Who the client is, once it has been welcomed.
    pub fn identity(&self) -> Option<Identity> {
        self.identity
    }

    /// The token that signs in as the same player again. A guest has one once it is welcomed.
    pub fn token(&self) -> Option<&str> {
        self.config.token.as_deref()
    }

    /// The link that has the session, or is asking for it.
    pub fn link(&self) -> Option<LinkId> {
        self.link.as_ref().map(|it| it.id)
    }

    /// The link's WebSocket is open.
    pub fn handle_opened(&mut self, link: LinkId, now: Moment) {
        let is_opening = |it: &Link| it.id == link && it.opened_at.is_none() && !it.is_broken;
        if let Some(place) = self.attempts.iter().position(is_opening) {
            self.attempts[place].opened_at = Some(now);
            self.nodes.reached(&self.attempts[place].url);
            if self.link.is_none() {
                self.move_to(place, now);
            }
        }
    }

    /// A binary frame has arrived.
    pub fn handle_frame(&mut self, link: LinkId, frame: Bytes, now: Moment) {
        if self.link() == Some(link) {
            self.watch.heard(now);
        }
        if let Some(link) = self.find_link(link) {
            link.receive(frame);
        }
    }

    /// Part of a frame has arrived. A large one can take longer than the client would wait.
    pub fn handle_progress(&mut self, link: LinkId, now: Moment) {
        if self.link() == Some(link) {
            self.watch.heard_part(now);
        }
    }

    /// The link has closed, or could not be opened.
    pub fn handle_closed(&mut self, link: LinkId) {
        if let Some(link) = self.find_link(link) {
            link.is_broken = true;
        }
    }

    fn find_link(&mut self, id: LinkId) -> Option<&mut Link> {
        (self.link.iter_mut().chain(&mut self.attempts)).find(|it| it.id == id)
    }

    /// The next thing to do or to tell.
    pub fn poll(&mut self, now: Moment) -> Option<Output> {
        loop {
            if let Some(output) = self.outbox.pop() {
                return Some(output);
            }
            if !self.read_message(now) && !self.read_attempt(now) {
                break;
            }
        }

        match self.ended.clone() {
            Some(error) => self.give_up_all(&error),
            None if self.nodes.count() == 0 => {
                let error = ErrorCode::Malformed.because("a client needs the URL of a node");
                self.end(Some(error));
            }
            None => {
                self.calls.expire(now, &mut self.view, &mut self.outbox);
                self.send_requests(now);
                self.tend_link(now);
                self.tend_attempts(now);
                self.ask_early(now);
            }
        }
        self.outbox.pop()
    }

    /// When to poll if nothing else happens first.
    pub fn deadline(&self) -> Option<Moment> {
        if self.ended.is_some() {
            return None;
        }
        let link = self.link.as_ref().map(|_| self.watch.deadline());
        let deadlines = [
            link,
            self.attempts_deadline(),
            self.calls.deadline(),
            self.view.deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn next_request(&mut self) -> RequestId {
        self.requests.0 += 1;
        self.requests
    }

    /// The view goes first, so that it is restored by the time that repeated calls are answered.
    fn send_requests(&mut self, now: Moment) {
        let Some(link) = self.link_in(Phase::Welcomed) else {
            return;
        };
        while let Some(message) = (self.view.next_message(now, &mut self.outbox))
            .or_else(|| self.calls.next_message(now))
            .or_else(|| self.queries.next_message())
        {
            self.outbox.send(link, &message);
        }
    }

    /// The view is asked for behind the hello, which saves a round trip.
    fn ask_early(&mut self, now: Moment) {
        let speaks = self.link.as_ref().is_some_and(|it| it.node.is_some());
        let Some(link) = self.link_in(Phase::Greeted).filter(|_| speaks) else {
            return;
        };
        let room = MAX_EARLY_BYTES.saturating_sub(self.token().map_or(0, str::len));
        if let Some(message) = self
            .view
            .early_message(&self.schema, room, now, &mut self.outbox)
        {
            self.outbox.send(link, &message);
        }
    }

    fn end(&mut self, reason: Option<Error>) {
        if self.ended.is_some() {
            return;
        }
        let closed = || ErrorCode::SessionExpired.because("the client was closed");
        let error = reason.clone().unwrap_or_else(closed);
        self.drop_link();
        self.close_attempts();
        self.give_up_all(&error);
        self.ended = Some(error);
        self.outbox.tell(Event::Closed(reason));
    }

    fn give_up_all(&mut self, error: &Error) {
        self.calls.give_up_all(error, &mut self.outbox);
        self.calls.release(&mut self.view, &mut self.outbox);
        // A verdict must not come beside rows that do not show it, so those go first.
        if self.calls.are_held() {
            self.view.abandon(error.clone(), &mut self.outbox);
            self.calls.release(&mut self.view, &mut self.outbox);
        }
        self.view.give_up_all(error, &mut self.outbox);
        self.queries.give_up_all(error, &mut self.outbox);
    }
}

fn new_claim(random: &mut impl Rng) -> Claim {
    let nonce = random.random();
    Claim::Open { nonce }
}

/// How long a node asked the client to wait, if it did.
fn asked_pause(error: &Error) -> Option<Duration> {
    (error.retry_after_ms).map(|millis| Duration::from_millis(millis.into()))
}

/// How long to wait before repeating something that was refused.
fn pause_after(error: &Error) -> Duration {
    asked_pause(error).unwrap_or(REFUSAL_PAUSE)
}
