//! The task behind a [`Client`](super::Client): it feeds the core and carries out what it says.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_tls::Trust;
use reprise_types::input::Invocation;
use reprise_types::protocol::{Freshness, Rows};
use reprise_types::{Error, Moment, Position, RequestId, Sequence};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::call_back;
use super::socket::{News, Socket};
use crate::{Cache, Config, Core, Event, LinkId, Output, Verdict, ViewChange};

/// Frames that may wait for the task, before the socket stops reading.
const MAX_QUEUED_NEWS: usize = 64;

pub(super) type Command = Box<dyn FnOnce(&mut Task) + Send>;
type Listener = Box<dyn FnMut(&Event, &Cache) + Send>;
type Waiter<T> = oneshot::Sender<Result<T, Error>>;

pub(super) struct Task {
    pub(super) core: Core,
    /// Why the last socket could not be opened, unless it could.
    pub(super) unopened: Option<String>,
    world: String,
    trust: Trust,
    started: Instant,
    socket: Option<Socket>,
    /// The last socket to be closed, which may still be sending.
    closing: Option<JoinHandle<()>>,
    news: mpsc::Receiver<(LinkId, News)>,
    /// Each socket gets a clone.
    reporter: mpsc::Sender<(LinkId, News)>,

    listeners: Vec<Listener>,
    connected: Option<Waiter<()>>,
    calls: BTreeMap<Sequence, oneshot::Sender<Verdict>>,
    view_changes: BTreeMap<RequestId, Waiter<Position>>,
    queries: BTreeMap<RequestId, Waiter<Rows>>,
}

impl Task {
    pub(super) fn new(config: Config, trust: Trust, world: &str, connected: Waiter<()>) -> Self {
        let (reporter, news) = mpsc::channel(MAX_QUEUED_NEWS);
        Self {
            core: Core::new(config, rand::random(), Moment(0)),
            unopened: None,
            world: world.to_owned(),
            trust,
            started: Instant::now(),
            socket: None,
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
            let deadline = self.core.deadline();
            let wake_at = self.started + deadline.unwrap_or_default().since(Moment(0));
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

    pub(super) fn listen(&mut self, listener: impl FnMut(&Event, &Cache) + Send + 'static) {
        self.listeners.push(Box::new(listener));
    }

    /// Returns the task that is sending the goodbye.
    pub(super) fn close(&mut self) -> Option<JoinHandle<()>> {
        self.core.close();
        self.carry_out();
        self.closing.take()
    }

    fn now(&self) -> Moment {
        Moment(0) + self.started.elapsed()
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
        if let Some(link) = self.socket.as_ref().and_then(Socket::take_progress) {
            self.core.handle_progress(link, self.now());
        }
        while let Some(output) = self.core.poll(self.now()) {
            match output {
                Output::Open { link, url } => {
                    let news = self.reporter.clone();
                    self.socket = Some(Socket::open(link, &url, &self.world, &self.trust, news));
                }
                Output::Send { frame, .. } => {
                    if let Some(socket) = &self.socket {
                        socket.send(frame);
                    }
                }
                Output::Close { .. } => self.closing = self.socket.take().map(Socket::close),
                Output::Event(event) => self.announce(event),
            }
        }
    }

    fn announce(&mut self, event: Event) {
        for listener in &mut self.listeners {
            call_back(|| listener(&event, self.core.cache()));
        }
        match event {
            Event::Connected { .. } => answer(self.connected.take(), Ok(())),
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
