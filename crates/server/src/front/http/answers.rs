//! The memory of large answers that clients have yet to read, in the node's [`MemoryPool`] for all that is unsent.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use reprise_limits::{MemoryPool, PoolPermit, Principal};
use reprise_types::json::{measure_rows, write_measured_result, write_measured_rows};
use reprise_types::protocol::Rows;
use reprise_types::{Bytes, Error, ErrorCode, Identity, Position, Type};
use tokio::sync::Semaphore;

use crate::front::address_limiter::Visit;
use crate::limits::{JSON_VALUE_BYTES, LARGE_ANSWERS_AT_ONCE, SMALL_ANSWER_BYTES, UNREAD_REVIEW};

pub(crate) struct Answers {
    room: MemoryPool,
    /// Leave to write a large one.
    turns: Semaphore,
}

/// Who asked, and on which connection.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a>(pub(crate) Identity, pub(crate) &'a Visit);

/// The room that an answer takes, if it is large.
pub(crate) type Charge = Option<Arc<PoolPermit>>;

/// The charges of one connection.
#[derive(Default)]
pub(crate) struct Unread(Mutex<Vec<Weak<PoolPermit>>>);

/// Charged for until the HTTP library drops it.
struct Held {
    text: Vec<u8>,
    _charge: Charge,
}

impl Answers {
    pub(super) fn new(room: MemoryPool) -> Self {
        let turns = Semaphore::new(LARGE_ANSWERS_AT_ONCE);
        Self { room, turns }
    }

    /// An answer is charged for only once its size is known, so few are written at once. This thread's
    /// other requests go elsewhere meanwhile.
    pub(super) async fn write_large<T>(&self, caller: Identity, write: impl FnOnce() -> T) -> T {
        let _turn = match caller {
            Identity::OWNER => None,
            _ => Some(self.turns.acquire().await),
        };
        tokio::task::block_in_place(write)
    }

    /// The text as a response's body, unless its caller has too much unread already.
    pub(super) fn hold(
        &self,
        caller: Caller<'_>,
        mut text: Vec<u8>,
        code: ErrorCode,
    ) -> Result<Bytes, Error> {
        text.push(b'\n');
        let Some(charge) = self.charge(caller, text.len(), code)? else {
            return Ok(text.into());
        };
        text.shrink_to_fit();
        let _charge = Some(charge);
        Ok(Bytes::from_owner(Held { text, _charge }))
    }

    /// The same for the JSON of many rows. Text that grew as it was written, only to be refused, would leave
    /// the allocator holding several times its size.
    pub(super) fn hold_measured(
        &self,
        caller: Caller<'_>,
        found: &Rows,
        limit: usize,
    ) -> Result<Bytes, Error> {
        let bytes = measure_rows(found, limit)? + 1;
        let _charge = self.charge(caller, bytes, ErrorCode::Throttled)?;
        let mut text = write_measured_rows(found, bytes)?;
        text.push(b'\n');
        Ok(Bytes::from_owner(Held { text, _charge }))
    }

    /// The same for what a call returned. It has run, so a refusal must not say that it did not.
    pub(super) fn hold_result(
        &self,
        caller: Caller<'_>,
        result: (Position, &Type, &[u8]),
    ) -> Result<Bytes, Error> {
        let mut _charge = None;
        let mut text = write_measured_result(result, JSON_VALUE_BYTES, |length| {
            _charge = self.charge(caller, length + 1, ErrorCode::Unknown)?;
            Ok(Vec::with_capacity(length + 1))
        })?;
        text.push(b'\n');
        Ok(Bytes::from_owner(Held { text, _charge }))
    }

    /// The same for rows that wait to be written out.
    pub(crate) fn hold_rows(&self, caller: Caller<'_>, found: &Rows) -> Result<Charge, Error> {
        let bytes = found.rows.iter().map(|row| size_of::<Bytes>() + row.len());
        self.charge(caller, bytes.sum(), ErrorCode::Throttled)
    }

    fn charge(&self, caller: Caller<'_>, bytes: usize, code: ErrorCode) -> Result<Charge, Error> {
        if bytes <= SMALL_ANSWER_BYTES {
            return Ok(None);
        }
        let Caller(identity, visit) = caller;
        let mut holding = self.room.open(Principal::new(identity, visit.address()));
        // A quarter of the pool is more than any share, but never in the way by itself. Only an administrator
        // can get so large an answer, and then no other until it has been read.
        if !holding.try_resize(bytes.min(self.room.size() / 4)) {
            return Err(code.because("too many large answers have not been read"));
        }
        let (holding, mut unread) = (Arc::new(holding), visit.unread.0.lock());
        unread.retain(|it| it.strong_count() > 0);
        unread.push(Arc::downgrade(&holding));
        Ok(Some(holding))
    }
}

impl Unread {
    /// Ends when the connection must be dropped, to make room for others.
    pub(super) async fn until_in_the_way(&self) {
        let is_in_the_way =
            |it: &Weak<PoolPermit>| it.upgrade().is_some_and(|it| it.is_in_the_way());
        while !self.0.lock().iter().any(is_in_the_way) {
            tokio::time::sleep(UNREAD_REVIEW).await;
        }
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

#[cfg(test)]
mod tests {
    use reprise_limits::{Overdraft, PoolLimits, Share};

    use super::*;

    fn pool(size: usize) -> MemoryPool {
        MemoryPool::new(PoolLimits {
            overdraft: Overdraft::Tokens,
            ..PoolLimits::new(size, Share::PartOfFree(6))
        })
    }

    const ROOM_BYTES: usize = 512 << 20;

    #[test]
    fn a_caller_who_reads_nothing_is_refused_alone_until_they_do() {
        let (answers, visit) = (Answers::new(pool(ROOM_BYTES)), Visit::unlimited());
        let ask = |guest, bytes| {
            let caller = Caller(Identity::guest(guest), &visit);
            (answers.hold(caller, vec![0; bytes], ErrorCode::Throttled)).ok()
        };

        let unread = Vec::from_iter((0..200).map_while(|_| ask(1, 1 << 20)));

        assert!(unread.len() << 20 <= ROOM_BYTES / 6);
        assert!(ask(1, SMALL_ANSWER_BYTES - 1).is_some());
        assert!(ask(2, 1 << 20).is_some());
        drop(unread);
        assert!(ask(1, 1 << 20).is_some());
        assert_eq!(answers.room.taken(), 0);
    }

    #[test]
    fn an_issued_token_may_have_one_answer_that_is_larger_than_the_room() {
        let (answers, visit) = (Answers::new(pool(1 << 20)), Visit::unlimited());
        let caller = Caller(Identity::administrator(1), &visit);
        let ask = || answers.charge(caller, 2 << 20, ErrorCode::Throttled);

        let first = ask().unwrap().unwrap();

        assert!(!first.is_in_the_way());
        assert!(ask().is_err());
    }

    #[tokio::test]
    async fn a_connection_is_told_when_its_answer_has_come_to_be_in_the_way() {
        let (answers, visit) = (Answers::new(pool(ROOM_BYTES)), Visit::unlimited());
        let caller = Caller(Identity::guest(1), &visit);
        let _unread = answers.charge(caller, 1 << 20, ErrorCode::Throttled);

        let mut others = answers.room.open(Principal::from(Identity::guest(2)));
        others.resize(ROOM_BYTES);

        visit.unread.until_in_the_way().await;
    }
}
