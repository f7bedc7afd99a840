//! The events on their way from a client's thread to the game's.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use reprise_client::LiveClock;
use reprise_types::Error;

use crate::abi::{EventKind, Outcome};
use crate::event::OwnedEvent;

/// With this much unpolled, the client's thread waits. Its node may then hang up, and the view is resumed later.
const MAX_UNPOLLED_BYTES: usize = 32 << 20;

/// A lock is poisoned only by a panic, which ends the client. Its last events must still be polled.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
pub(crate) struct Mailbox {
    /// The client's thread sets it as it starts.
    pub(crate) clock: OnceLock<LiveClock>,
    contents: Mutex<Contents>,
    has_event: Condvar,
    has_room: Condvar,
}

#[derive(Default)]
struct Contents {
    events: VecDeque<(OwnedEvent, usize)>,
    bytes: usize,
    /// Whether the game has asked to close, after which nothing waits for room.
    is_closing: bool,
    /// Why requests are refused, once the game has been sent `Closed`.
    end: Option<Error>,
}

impl Mailbox {
    pub(crate) fn put(&self, event: OwnedEvent) {
        let (weight, mut contents) = (event.weight(), lock(&self.contents));
        contents.bytes += weight;
        contents.events.push_back((event, weight));
        self.has_event.notify_all();
    }

    /// Only the client's thread may call this.
    pub(crate) fn wait_for_room(&self) {
        let is_full = |it: &mut Contents| it.bytes >= MAX_UNPOLLED_BYTES && !it.is_closing;
        drop(self.has_room.wait_while(lock(&self.contents), is_full));
    }

    pub(crate) fn take(&self) -> Option<OwnedEvent> {
        let mut contents = lock(&self.contents);
        let (event, weight) = contents.events.pop_front()?;
        if contents.bytes >= MAX_UNPOLLED_BYTES {
            self.has_room.notify_all();
        }
        contents.bytes -= weight;
        Some(event)
    }

    /// How many events there are.
    pub(crate) fn wait(&self, timeout: Duration) -> usize {
        let contents = lock(&self.contents);
        let waited =
            (self.has_event).wait_timeout_while(contents, timeout, |it| it.events.is_empty());
        waited
            .unwrap_or_else(PoisonError::into_inner)
            .0
            .events
            .len()
    }

    pub(crate) fn begin_closing(&self) {
        lock(&self.contents).is_closing = true;
        self.has_room.notify_all();
    }

    /// Tells the game that the client has stopped, unless it has been told.
    pub(crate) fn end(&self, reason: Option<&Error>) {
        let mut contents = lock(&self.contents);
        if contents.end.is_some() {
            return;
        }
        contents.end = Some(reason.cloned().unwrap_or_else(crate::closed));
        drop(contents);

        let closed = OwnedEvent::new(EventKind::Closed);
        self.put(reason.into_iter().fold(closed, OwnedEvent::with_error));
    }

    pub(crate) fn why_ended(&self) -> Option<Error> {
        lock(&self.contents).end.clone()
    }
}

/// A request that the game has yet to hear the end of. However it is dropped, the game hears once.
pub(crate) struct Ticket {
    request: u64,
    mailbox: Option<Arc<Mailbox>>,
    /// Whether the core has been given it, so that it may have been sent.
    pub(crate) is_started: bool,
}

impl Ticket {
    pub(crate) fn new(request: u64, mailbox: &Arc<Mailbox>) -> Self {
        Self {
            request,
            mailbox: Some(mailbox.clone()),
            is_started: false,
        }
    }

    pub(crate) fn settle(mut self, settled: OwnedEvent) {
        self.send(settled);
    }

    pub(crate) fn refuse(self, error: &Error) {
        self.settle(OwnedEvent::unsuccessful(Outcome::Refused, error));
    }

    fn send(&mut self, mut settled: OwnedEvent) {
        settled.event.request = self.request;
        if let Some(mailbox) = self.mailbox.take() {
            mailbox.put(settled);
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let Some(mailbox) = &self.mailbox else { return };
        let error = mailbox.why_ended().unwrap_or_else(crate::broken);
        let outcome = if self.is_started {
            Outcome::Unknown
        } else {
            Outcome::Refused
        };
        self.send(OwnedEvent::unsuccessful(outcome, &error));
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn heavy() -> OwnedEvent {
        let mut event = OwnedEvent::new(EventKind::Updated);
        event.arena.bytes(&vec![0; MAX_UNPOLLED_BYTES]);
        event
    }

    #[test]
    fn a_full_mailbox_holds_its_client_up_until_the_game_polls_or_closes() {
        let releases: [fn(&Mailbox); 2] = [|it| drop(it.take()), Mailbox::begin_closing];
        for release in releases {
            let mailbox = Mailbox::default();
            mailbox.put(heavy());
            thread::scope(|scope| {
                let client = scope.spawn(|| mailbox.wait_for_room());
                thread::sleep(Duration::from_millis(20));
                assert!(!client.is_finished());
                release(&mailbox);
            });
        }
    }

    #[test]
    fn a_request_that_is_dropped_is_unknown_only_if_it_may_have_been_sent() {
        let mailbox = Arc::default();
        for (is_started, outcome) in [(true, Outcome::Unknown), (false, Outcome::Refused)] {
            let mut ticket = Ticket::new(7, &mailbox);
            ticket.is_started = is_started;

            drop(ticket);

            let event = mailbox.take().unwrap().event;
            assert_eq!((event.request, event.outcome), (7, outcome));
            assert!(mailbox.take().is_none());
        }
    }
}
