//! The task behind a [`Client`](super::Client): it feeds the core and carries out what it says.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_tls::Trust;
use reprise_types::input::Invocation;
use reprise_types::protocol::{Freshness, Rows};
use reprise_types::{Error, ErrorCode, Moment, Position, RequestId, Sequence};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use super::socket::{News, Socket};
use super::{LiveClock, call_back};
use crate::{Cache, Config, Core, Event, LinkId, Output, Verdict, ViewChange, WaitingListener};

/// How long the first welcome may take. Once connected, a client never stops looking for a node.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Frames that may wait for the task, before the socket stops reading.
const MAX_QUEUED_NEWS: usize = 64;

pub(super) type Command = Box<dyn FnOnce(&mut Task) + Send>;
type Listener = Box<dyn FnMut(&Event, &Core) + Send>;
type Waiter<T> = oneshot::Sender<Result<T, Error>>;

pub(super) struct Task {
    pub(super) core: Core,
    /// Why the last socket could not be opened, unless it could.
    unopened: Option<String>,
    world: String,
    trust: Trust,
    pub(super) clock: LiveClock,
    sockets: BTreeMap<LinkId, Socket>,
    /// The last socket to be closed with something to say, which it may still be sending.
    closing: Option<JoinHandle<()>>,
    news: mpsc::Receiver<(LinkId, News)>,
    /// Each socket gets a clone.
    reporter: mpsc::Sender<(LinkId, News)>,

    listeners: Vec<Listener>,
    connected: Option<Waiter<()>>,
    /// When to stop looking for the first welcome.
    give_up_at: Moment,
    on_waiting: Option<WaitingListener>,
    nodes: String,
    calls: BTreeMap<Sequence, oneshot::Sender<Verdict>>,
    view_changes: BTreeMap<RequestId, Waiter<Position>>,
    queries: BTreeMap<RequestId, Waiter<Rows>>,
}

impl Task {
    pub(super) fn new(config: Config, trust: Trust, world: &str, connected: Waiter<()>) -> Self {
        let (reporter, news) = mpsc::channel(MAX_QUEUED_NEWS);
        Self {
            give_up_at: Moment(0) + CONNECT_TIMEOUT,
            on_waiting: config.on_waiting.clone(),
            nodes: config.nodes.join(", "),
            core: Core::new(config, rand::random(), Moment(0)),
            unopened: None,
            world: world.to_owned(),
            trust,
            clock: LiveClock::start(),
            sockets: BTreeMap::new(),
            closing: None,
            news,
            reporter,
            listeners: Vec::new(),
            connected: Some(connected),
            calls: BTreeMap::new(),
            view_changes: BTreeMap::new(),
            queries: BTreeMap::new(),
        }
    }

    /// Runs until every handle is dropped.
    pub(super) async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        loop {
            self.carry_out();
            if self.connected.is_some() && self.now() >= self.give_up_at {
                self.give_up();
            }
            let give_up_at = self.connected.as_ref().map(|_| self.give_up_at);
            let deadline = self.core.deadline().into_iter().chain(give_up_at).min();
            let wake_at = self.clock.started + deadline.unwrap_or_default().since(Moment(0));
            tokio::select! {
                Some((link, news)) = self.news.recv() => self.hear(link, news),
                () = tokio::time::sleep_until(wake_at), if deadline.is_some() => {}
                command = commands.recv() => match command {
                    Some(command) => command(&mut self),
                    None => break,
                },
            }

            // Calls that were made together share a frame.
            for _ in 0..commands.len() {
                commands.try_recv().into_iter().for_each(|it| it(&mut self));
            }
        }
        self.close();
    }

    pub(super) fn call(
        &mut self,
        invocation: Invocation,
        timeout: Option<Duration>,
        waiter: oneshot::Sender<Verdict>,
    ) {
        let deadline = timeout.map(|timeout| self.now() + timeout);
        let call = self.core.call(invocation, deadline);
        self.calls.insert(call, waiter);
    }

    pub(super) fn change_view(&mut self, change: ViewChange, waiter: Waiter<Position>) {
        let request = self.core.change_view(change);
        self.view_changes.insert(request, waiter);
    }

    pub(super) fn query(&mut self, sql: String, freshness: Freshness, waiter: Waiter<Rows>) {
        let request = self.core.query(sql, freshness);
        self.queries.insert(request, waiter);
    }

    pub(super) fn listen(&mut self, mut listener: impl FnMut(&Event, &Cache) + Send + 'static) {
        self.observe(move |event, core| listener(event, core.cache()));
    }

    pub(super) fn observe(&mut self, listener: impl FnMut(&Event, &Core) + Send + 'static) {
        self.listeners.push(Box::new(listener));
    }

    /// Returns the task that is sending the goodbye.
    pub(super) fn close(&mut self) -> Option<JoinHandle<()>> {
        self.core.close();
        self.carry_out();
        self.closing.take()
    }

    fn give_up(&mut self) {
        let refusal = self.core.last_refusal().map(|it| it.message.clone());
        let reason = self.unopened.take().or(refusal);
        let reason = reason.as_deref().unwrap_or("no node answered");
        let message = format!("`{}` is not served at {}: {reason}", self.world, self.nodes);
        answer(
            self.connected.take(),
            Err(ErrorCode::Unavailable.because(message)),
        );
    }

    fn now(&self) -> Moment {
        self.clock.moment()
    }

    fn hear(&mut self, link: LinkId, news: News) {
        match news {
            News::Opened => {
                self.unopened = None;
                self.core.handle_opened(link, self.now());
            }
            News::Unopened(reason) => self.unopened = Some(reason),
            News::Frame(frame) => self.core.handle_frame(link, frame, self.now()),
            News::Closed => self.core.handle_closed(link),
            // Once connected, a client has other nodes to try, and this one may be mended.
            News::Distrusted(error) => answer(self.connected.take(), Err(error)),
        }
    }

    fn carry_out(&mut self) {
        let link = self.core.link();
        if let Some(link) =
            link.filter(|it| self.sockets.get(it).is_some_and(Socket::take_progress))
        {
            self.core.handle_progress(link, self.now());
        }
        let mut last_sent_on = None;
        while let Some(output) = self.core.poll(self.now()) {
            match output {
                Output::Open { link, url } => {
                    let socket =
                        Socket::open(link, &url, &self.world, &self.trust, self.reporter.clone());
                    self.sockets.insert(link, socket);
                }
                Output::Send { link, frame } => {
                    last_sent_on = Some(link);
                    if let Some(socket) = self.sockets.get(&link) {
                        socket.send(frame);
                    }
                }
                Output::Close { link } => {
                    let closing = self.sockets.remove(&link).map(Socket::close);
                    if last_sent_on == Some(link) {
                        self.closing = closing;
                    }
                }
                Output::Event(event) => self.announce(event),
            }
        }
        self.clock.set(*self.core.clock());
    }

    fn announce(&mut self, event: Event) {
        self.clock.set(*self.core.clock());
        for listener in &mut self.listeners {
            call_back(|| listener(&event, &self.core));
        }
        match event {
            Event::Connected { .. } => answer(self.connected.take(), Ok(())),
            Event::Waiting { reason, retry_in } => {
                if let Some(listener) = &self.on_waiting {
                    call_back(|| listener.0(&reason, retry_in));
                    self.give_up_at = self.now() + retry_in + CONNECT_TIMEOUT;
                }
            }
            Event::Closed(Some(error)) => answer(self.connected.take(), Err(error)),
            Event::Settled { call, verdict } => answer(self.calls.remove(&call), verdict),
            Event::ViewChanged { request, result } => {
                answer(self.view_changes.remove(&request), result);
            }
            Event::Rows { request, result } => answer(self.queries.remove(&request), result),
            _ => {}
        }
    }
}

/// Whoever asked may have stopped waiting.
fn answer<T>(waiter: Option<oneshot::Sender<T>>, value: T) {
    if let Some(waiter) = waiter {
        drop(waiter.send(value));
    }
}
