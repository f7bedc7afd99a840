//! The game's end of a client.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use reprise_types::{Error, ErrorCode};
use tokio::sync::{mpsc, oneshot};

use crate::abi;
use crate::event::OwnedEvent;
use crate::input::Settings;
use crate::mailbox::{Mailbox, Ticket, lock};
use crate::session::{self, LOOKUP_LINGER, Request};

/// `reprise_client`.
#[derive(Default)]
pub struct Handle {
    pub(crate) mailbox: Arc<Mailbox>,
    /// A client that could not start has none.
    thread: Option<JoinHandle<()>>,
    /// Until the game closes the client.
    inbox: Option<mpsc::UnboundedSender<(Ticket, Request)>>,
    /// Dropping it tells the thread to close.
    close: Option<oneshot::Sender<()>>,
    fresh_token: Option<Arc<Mutex<String>>>,
    requests: u64,
    /// The event that the game is reading.
    polled: Option<OwnedEvent>,
}

impl Handle {
    pub(crate) fn connect(settings: Result<Settings, Error>) -> Self {
        let mut handle = Self::default();
        if let Err(error) = settings.and_then(|it| handle.start(it)) {
            handle.mailbox.end(Some(&error));
        }
        handle
    }

    fn start(&mut self, settings: Settings) -> Result<(), Error> {
        let Settings {
            mut config,
            world,
            fresh_token,
        } = settings;
        self.fresh_token = fresh_token.map(|it| Arc::new(Mutex::new(it)));
        if let Some(token) = self.fresh_token.clone() {
            config = config.refresh_token(move || lock(&token).clone());
        }
        let cannot =
            |error| ErrorCode::Unavailable.because(format!("cannot start a client: {error}"));
        let ((requests, mut inbox), (close, closing)) =
            (mpsc::unbounded_channel(), oneshot::channel());
        let mailbox = self.mailbox.clone();
        let run = move || {
            let ended = catch_unwind(AssertUnwindSafe(|| {
                let mut builder = tokio::runtime::Builder::new_current_thread();
                let runtime = builder.enable_all().build().map_err(cannot)?;
                let ended = runtime.block_on(session::run(
                    (config, &world),
                    mailbox.clone(),
                    &mut inbox,
                    closing,
                ));
                runtime.shutdown_timeout(LOOKUP_LINGER);
                ended
            }));
            mailbox.end(
                ended
                    .unwrap_or_else(|_| Err(crate::broken()))
                    .err()
                    .as_ref(),
            );
            // A request that is being sent just now would otherwise stay in the channel, and never be refused.
            inbox.close();
            while inbox.blocking_recv().is_some() {}
        };
        let spawned = thread::Builder::new().name("reprise".into()).spawn(run);
        self.thread = Some(spawned.map_err(cannot)?);
        (self.inbox, self.close) = (Some(requests), Some(close));
        Ok(())
    }

    /// Returns its number. It is refused if it could not be read, or the client has stopped.
    pub(crate) fn ask(&mut self, request: Result<Request, Error>) -> u64 {
        self.requests += 1;
        let ticket = Ticket::new(self.requests, &self.mailbox);
        match (request, &self.inbox) {
            (Err(error), _) => ticket.refuse(&error),
            (Ok(request), Some(inbox)) => _ = inbox.send((ticket, request)),
            (Ok(_), None) => ticket.refuse(&self.mailbox.why_ended().unwrap_or_else(crate::closed)),
        }
        self.requests
    }

    pub(crate) fn poll(&mut self) -> Option<&abi::Event> {
        self.polled = self.mailbox.take();
        self.polled.as_mut().map(OwnedEvent::finish)
    }

    pub(crate) fn read_clock(&self, delay: Duration) -> Option<abi::Clock> {
        let clock = self.mailbox.clock.get()?;
        Some(abi::Clock {
            round_trip_us: clock
                .round_trip()
                .map_or(0, |it| it.as_micros().max(1) as i64),
            render_us: clock.render_time(delay).unwrap_or_default().0,
            now_us: clock.now().unwrap_or_default().0,
        })
    }

    pub(crate) fn set_fresh_token(&mut self, token: String) -> bool {
        (self.fresh_token.as_ref().map(|it| *lock(it) = token)).is_some()
    }

    pub(crate) fn close(&mut self) {
        (self.inbox, self.close) = (None, None);
        self.mailbox.begin_closing();
    }
}

impl Drop for Handle {
    /// The game may unload the library next, so none of its code may be left running.
    fn drop(&mut self) {
        self.close();
        _ = self.thread.take().map(JoinHandle::join);
    }
}
