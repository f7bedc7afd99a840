//! The memory that requests' bodies take, shared so that no caller can keep it from the others.
//!
//! A body is charged as it arrives, whatever length it declares, and each caller has an allowance of
//! their own. Players' identities are free, so they also have a bound in all. At that bound the body
//! that has been arriving for longest makes room, so holding room by sending slowly gains nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_limits::{Class, MemoryPool, PoolLimits, PoolPermit, Share};
use reprise_types::{Error, ErrorCode, Identity};
use tokio::time::Instant;

use crate::limits::{
    ADMINISTRATOR_BODY_BYTES, ALL_PLAYERS_BODY_BYTES, BODY_TIMEOUT, PLAYER_BODY_BYTES,
    SLOWEST_BODY_BYTES_PER_SECOND, SMALL_BODY_BYTES,
};

/// The large bodies that a node holds.
pub(super) struct Bodies {
    of_players: MemoryPool,
    of_administrators: MemoryPool,
    arriving: Mutex<Arriving>,
    next_number: AtomicU64,
}

/// By number, so the oldest is first. The bytes are here, so that taking a body's room frees its memory too.
type Arriving = BTreeMap<u64, (PoolPermit, Vec<u8>)>;

/// One request's body. Once it is whole, it is charged for until this is dropped.
pub(super) struct Body {
    bodies: Arc<Bodies>,
    caller: Identity,
    number: u64,
    whole: Mutex<PoolPermit>,
}

impl Default for Bodies {
    fn default() -> Self {
        let pool = |size, each| MemoryPool::new(PoolLimits::new(size, Share::Fixed(each)));
        Self {
            of_players: pool(ALL_PLAYERS_BODY_BYTES, PLAYER_BODY_BYTES),
            of_administrators: pool(usize::MAX, ADMINISTRATOR_BODY_BYTES),
            arriving: Mutex::default(),
            next_number: AtomicU64::new(0),
        }
    }
}

impl Bodies {
    pub(super) fn begin(self: &Arc<Self>, caller: Identity) -> Arc<Body> {
        Arc::new(Body {
            bodies: self.clone(),
            caller,
            number: self.next_number.fetch_add(1, Relaxed),
            whole: Mutex::new(self.open(caller)),
        })
    }

    fn open(&self, caller: Identity) -> PoolPermit {
        match caller.is_owner() {
            true => self.of_administrators.open(caller.into()),
            false => self.of_players.open(caller.into()),
        }
    }
}

impl Body {
    /// Keeps the part that begins at `offset`, counted from the end of what is free of charge.
    fn keep(&self, offset: usize, part: &[u8]) -> Result<(), Error> {
        let mut arriving = self.bodies.arriving.lock();
        let (mut permit, mut bytes) = match offset {
            0 => (self.bodies.open(self.caller), Vec::new()),
            _ => arriving.remove(&self.number).ok_or_else(crowded)?,
        };
        make_room(&mut permit, part.len(), &mut arriving, self.number)?;
        bytes.extend_from_slice(part);
        arriving.insert(self.number, (permit, bytes));
        Ok(())
    }

    /// Takes the parts that were kept, of which there must be some.
    fn finish(&self) -> Result<Vec<u8>, Error> {
        let taken = self.bodies.arriving.lock().remove(&self.number);
        let (permit, bytes) = taken.ok_or_else(crowded)?;
        *self.whole.lock() = permit;
        Ok(bytes)
    }

    /// Charges for what the body has been decoded to, which may be dozens of times its size. A
    /// request that is its caller's only one always has room.
    pub(super) fn grow(&self, bytes: usize) -> Result<(), Error> {
        let mut whole = self.whole.lock();
        let total = whole.bytes() + bytes;
        if bytes <= SMALL_BODY_BYTES || whole.resize_if_alone(total) {
            return Ok(());
        }
        make_room(
            &mut whole,
            bytes,
            &mut self.bodies.arriving.lock(),
            u64::MAX,
        )
    }

    pub(super) fn caller(&self) -> Identity {
        self.caller
    }

    /// Whether it is charged for.
    pub(super) fn is_large(&self) -> bool {
        self.whole.lock().bytes() > 0
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        self.bodies.arriving.lock().remove(&self.number);
    }
}

/// Adds `more` to a permit. If that is within a player's allowance, players' bodies that began before
/// `number` are dropped until it fits.
fn make_room(
    permit: &mut PoolPermit,
    more: usize,
    arriving: &mut Arriving,
    number: u64,
) -> Result<(), Error> {
    let is_players = |it: &PoolPermit| matches!(it.class(), Class::Account | Class::Guest);
    while !permit.try_resize(permit.bytes() + more) {
        let may_evict = is_players(permit) && permit.held_by_share() + more <= PLAYER_BODY_BYTES;
        let mut older = arriving.range(..number).filter(|(_, it)| is_players(&it.0));
        let (&oldest, _) = older.next().filter(|_| may_evict).ok_or_else(crowded)?;
        arriving.remove(&oldest);
    }
    Ok(())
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

        let pools = [&bodies.of_players, &bodies.of_administrators];
        assert!(pools.iter().all(|it| it.taken() == 0) && bodies.arriving.lock().is_empty());
    }
}
