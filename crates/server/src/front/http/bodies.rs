//! The memory that requests' bodies take, shared so that no caller can keep it from the others.
//!
//! A body is charged as it arrives, whatever length it declares, and each caller has an allowance of
//! their own. Players' identities are free, so they also have a bound in all. At that bound the body
//! that has been arriving for longest makes room, so holding room by sending slowly gains nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_types::{Error, ErrorCode, Identity};
use tokio::time::Instant;

use crate::limits::{
    ADMINISTRATOR_BODY_BYTES, ALL_PLAYERS_BODY_BYTES, BODY_TIMEOUT, PLAYER_BODY_BYTES,
    SLOWEST_BODY_BYTES_PER_SECOND, SMALL_BODY_BYTES,
};

/// The large bodies that a node holds.
#[derive(Default)]
pub(super) struct Bodies {
    book: Mutex<Book>,
    next_number: AtomicU64,
}

#[derive(Default)]
struct Book {
    /// The oldest first. The bytes are here, so that taking a body's room frees its memory too.
    arriving: BTreeMap<u64, (Identity, Vec<u8>)>,
    by_caller: BTreeMap<Identity, usize>,
    of_players: usize,
}

/// One request's body. Once it is whole, it is charged for until this is dropped.
pub(super) struct Body {
    bodies: Arc<Bodies>,
    caller: Identity,
    number: u64,
    whole_bytes: AtomicUsize,
}

impl Bodies {
    pub(super) fn begin(self: &Arc<Self>, caller: Identity) -> Arc<Body> {
        Arc::new(Body {
            bodies: self.clone(),
            caller,
            number: self.next_number.fetch_add(1, Relaxed),
            whole_bytes: AtomicUsize::new(0),
        })
    }
}

impl Body {
    /// Keeps the part that begins at `offset`, counted from the end of what is free of charge.
    fn keep(&self, offset: usize, part: &[u8]) -> Result<(), Error> {
        let mut book = self.bodies.book.lock();
        if offset == 0 {
            book.arriving.insert(self.number, (self.caller, Vec::new()));
        }
        if book.arriving.contains_key(&self.number) && !book.make_room(self.caller, part.len()) {
            book.abandon(self.number);
        }
        let (_, bytes) = book.arriving.get_mut(&self.number).ok_or_else(crowded)?;
        bytes.extend_from_slice(part);
        book.charge(self.caller, part.len());
        Ok(())
    }

    /// Takes the parts that were kept, of which there must be some.
    fn finish(&self) -> Result<Vec<u8>, Error> {
        let taken = self.bodies.book.lock().arriving.remove(&self.number);
        let (_, bytes) = taken.ok_or_else(crowded)?;
        self.whole_bytes.store(bytes.len(), Relaxed);
        Ok(bytes)
    }

    /// Charges for what the body has been decoded to, which may be dozens of times its size. A
    /// request that is its caller's only one always has room.
    pub(super) fn grow(&self, bytes: usize) -> Result<(), Error> {
        if bytes <= SMALL_BODY_BYTES {
            return Ok(());
        }
        let mut book = self.bodies.book.lock();
        let held = *book.by_caller.get(&self.caller).unwrap_or(&0);
        if held > self.whole_bytes.load(Relaxed) && !book.make_room(self.caller, bytes) {
            return Err(crowded());
        }
        book.charge(self.caller, bytes);
        self.whole_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    pub(super) fn caller(&self) -> Identity {
        self.caller
    }

    /// Whether it is charged for.
    pub(super) fn is_large(&self) -> bool {
        self.whole_bytes.load(Relaxed) > 0
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        let mut book = self.bodies.book.lock();
        book.abandon(self.number);
        book.refund(self.caller, *self.whole_bytes.get_mut());
    }
}

impl Book {
    fn make_room(&mut self, caller: Identity, bytes: usize) -> bool {
        let own = self.by_caller.get(&caller).unwrap_or(&0) + bytes;
        if caller.is_owner() {
            return caller == Identity::OWNER || own <= ADMINISTRATOR_BODY_BYTES;
        }
        while own <= PLAYER_BODY_BYTES && self.of_players + bytes > ALL_PLAYERS_BODY_BYTES {
            match self.arriving.iter().find(|(_, (by, _))| !by.is_owner()) {
                Some((&oldest, _)) => self.abandon(oldest),
                None => return false,
            }
        }
        own <= PLAYER_BODY_BYTES
    }

    fn abandon(&mut self, number: u64) {
        if let Some((caller, bytes)) = self.arriving.remove(&number) {
            self.refund(caller, bytes.len());
        }
    }

    fn charge(&mut self, caller: Identity, bytes: usize) {
        *self.by_caller.entry(caller).or_default() += bytes;
        self.of_players += if caller.is_owner() { 0 } else { bytes };
    }

    fn refund(&mut self, caller: Identity, bytes: usize) {
        if let Entry::Occupied(mut own) = self.by_caller.entry(caller) {
            *own.get_mut() -= bytes;
            if *own.get() == 0 {
                own.remove();
            }
        }
        self.of_players -= if caller.is_owner() { 0 } else { bytes };
    }
}

/// Collects a body as it arrives. A small one never touches what the requests share.
pub(super) struct Collector {
    body: Option<Arc<Body>>,
    head: Vec<u8>,
    rest_bytes: Result<usize, Error>,
}

impl Collector {
    /// Without a [`Body`], there is room only for a small one.
    pub(super) fn new(body: Option<Arc<Body>>) -> Self {
        let (head, rest_bytes) = (Vec::new(), Ok(0));
        Self {
            body,
            head,
            rest_bytes,
        }
    }

    pub(super) fn push(&mut self, part: &[u8]) {
        let (free, rest) = part.split_at(part.len().min(SMALL_BODY_BYTES - self.head.len()));
        self.head.extend_from_slice(free);
        if let (Ok(offset), [_, ..]) = (&self.rest_bytes, rest) {
            let body = self.body.as_ref().ok_or_else(crowded);
            let kept = body.and_then(|body| body.keep(*offset, rest));
            self.rest_bytes = kept.map(|()| offset + rest.len());
        }
    }

    pub(super) fn finish(mut self) -> Result<Vec<u8>, Error> {
        if let (1.., Some(body)) = (self.rest_bytes?, &self.body) {
            self.head.append(&mut body.finish()?);
        }
        Ok(self.head)
    }
}

/// A body earns time by arriving, and can save none up. So one that trickles or stops holds its room
/// for about a minute, and none for longer than the slowest link would.
pub(super) fn put_off(deadline: Instant, bytes: usize, now: Instant) -> Instant {
    let earned = Duration::from_secs(bytes as u64) / SLOWEST_BODY_BYTES_PER_SECOND;
    (deadline + earned).min(now + BODY_TIMEOUT)
}

fn crowded() -> Error {
    ErrorCode::Overloaded.because("too many large requests are waiting")
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: usize = 1 << 20;

    fn send(bodies: &Arc<Bodies>, caller: Identity, bytes: usize) -> Collector {
        let mut collector = Collector::new(Some(bodies.begin(caller)));
        let whole = vec![7; SMALL_BODY_BYTES + bytes];
        whole.chunks(100_000).for_each(|part| collector.push(part));
        collector
    }

    #[test]
    fn a_body_is_awaited_while_it_keeps_pace_and_a_burst_buys_no_time_for_a_trickle() {
        let seconds_awaited = |burst, each_second| {
            let start = Instant::now();
            let mut deadline = put_off(start + BODY_TIMEOUT, burst, start);
            let moments = (1..=1000).map(|it| start + Duration::from_secs(it));
            let in_time = moments.take_while(|&now| {
                let is_in_time = now < deadline;
                deadline = put_off(deadline, each_second, now);
                is_in_time
            });
            in_time.count()
        };

        assert_eq!(seconds_awaited(0, 62_500), 1000);
        assert_eq!(seconds_awaited(16 * MEGABYTE, 100), 60);
    }

    #[test]
    fn a_caller_at_their_allowance_is_refused_alone() {
        let (bodies, glutton) = (Arc::default(), Identity::guest(1));
        let held = send(&bodies, glutton, PLAYER_BODY_BYTES);
        assert!(send(&bodies, glutton, 1).finish().is_err());
        assert!(send(&bodies, glutton, 0).finish().is_ok());
        assert!(send(&bodies, Identity::guest(2), MEGABYTE).finish().is_ok());

        drop(held);
        assert!(send(&bodies, glutton, MEGABYTE).finish().is_ok());
    }

    #[test]
    fn the_slowest_players_body_makes_room_and_an_administrators_never_does() {
        let bodies = Arc::default();
        let module = send(&bodies, Identity::administrator(1), 16 * MEGABYTE);
        let guests = 0..(ALL_PLAYERS_BODY_BYTES / MEGABYTE) as u128;
        let stall = |guest| send(&bodies, Identity::guest(guest), MEGABYTE);
        let stalled = Vec::from_iter(guests.map(stall));

        let prompt = stall(999).finish().unwrap();
        assert_eq!(prompt, vec![7; SMALL_BODY_BYTES + MEGABYTE]);
        assert!(module.finish().is_ok());
        let lost = stalled.into_iter().map(|it| it.finish().is_err());
        assert!(
            lost.enumerate()
                .all(|(place, is_lost)| is_lost == (place == 0))
        );

        let book = bodies.book.lock();
        assert!(book.of_players == 0 && book.by_caller.is_empty() && book.arriving.is_empty());
    }
}
