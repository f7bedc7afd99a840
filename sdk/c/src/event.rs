//! An event for the game, together with the memory that it points to.

use std::ptr::null;

use reprise_client::Verdict;
use reprise_types::{Error, ErrorCode};

use crate::abi::{self, Bytes, EventKind, List, Outcome, Text};

/// The least that an arena asks for at a time, which holds most events whole.
const FIRST_CHUNK_BYTES: usize = 256;

/// Bytes that stay where they are until it is dropped.
#[derive(Default)]
pub(crate) struct Arena(Vec<Vec<u8>>);

impl Arena {
    pub(crate) fn bytes(&mut self, bytes: &[u8]) -> Bytes {
        self.keep(bytes, &[])
    }

    pub(crate) fn text(&mut self, text: &str) -> Text {
        self.keep(text.as_bytes(), &[0]).first.cast()
    }

    fn keep(&mut self, bytes: &[u8], end: &[u8]) -> Bytes {
        let needed = bytes.len() + end.len();
        if needed == 0 {
            return Bytes::EMPTY;
        }
        let (length, capacity) = self.0.last().map_or((0, 0), |it| (it.len(), it.capacity()));
        if capacity - length < needed {
            let capacity = needed.max(2 * capacity).max(FIRST_CHUNK_BYTES);
            self.0.push(Vec::with_capacity(capacity));
        }
        let chunk = self.0.last_mut().expect("there is one with room");
        let (first, count) = (chunk.as_ptr().wrapping_add(chunk.len()), bytes.len());
        chunk.extend_from_slice(bytes);
        chunk.extend_from_slice(end);
        Bytes { first, count }
    }
}

/// Each pointer in it is to something else in it, on the heap.
pub(crate) struct OwnedEvent {
    pub(crate) event: abi::Event,
    pub(crate) arena: Arena,
    pub(crate) changes: Vec<abi::Change>,
    results: Vec<abi::Rows>,
    rows: Vec<Vec<Bytes>>,
}

// SAFETY: it owns all that it points to.
unsafe impl Send for OwnedEvent {}

impl OwnedEvent {
    pub(crate) fn new(kind: EventKind) -> Self {
        let error = abi::Error {
            code: null(),
            message: Bytes::EMPTY,
            failure: null(),
            retry_after_ms: 0,
        };
        let event = abi::Event {
            kind,
            outcome: Outcome::Ok,
            request: 0,
            position: 0,
            time_us: 0,
            missed_events: false,
            identity: [0; 16],
            text: null(),
            token: null(),
            error,
            ty: null(),
            value: Bytes::EMPTY,
            changes: List::EMPTY,
            results: List::EMPTY,
        };
        Self {
            event,
            arena: Arena::default(),
            changes: Vec::new(),
            results: Vec::new(),
            rows: Vec::new(),
        }
    }

    pub(crate) fn with_error(mut self, error: &Error) -> Self {
        self.event.error.code = self.arena.text(error.code.name());
        self.event.error.message = self.arena.keep(error.message.as_bytes(), &[0]);
        self.event.error.retry_after_ms = error.retry_after_ms.unwrap_or(0);
        self
    }

    pub(crate) fn with_text(mut self, text: &str) -> Self {
        self.event.text = self.arena.text(text);
        self
    }

    /// The end of a request that has not succeeded.
    pub(crate) fn unsuccessful(outcome: Outcome, error: &Error) -> Self {
        let mut settled = Self::new(EventKind::Settled).with_error(error);
        settled.event.outcome = outcome;
        settled
    }

    pub(crate) fn of_verdict(verdict: &Verdict) -> Self {
        let mut settled = match verdict {
            Verdict::Committed { value, .. } => {
                let mut it = Self::new(EventKind::Settled);
                it.event.value = it.arena.bytes(value);
                it.event.ty = (value.ty()).map_or(null(), |ty| it.arena.text(&ty.to_string()));
                it
            }
            Verdict::Failed { failure, .. } => {
                let error = ErrorCode::ReducerFailed.because(&failure.message);
                let mut it = Self::unsuccessful(Outcome::Failed, &error);
                it.event.error.failure = it.arena.text(&format!("{:?}", failure.kind));
                it
            }
            Verdict::Refused(error) => Self::unsuccessful(Outcome::Refused, error),
            Verdict::Unknown(error) => Self::unsuccessful(Outcome::Unknown, error),
        };
        settled.event.position = verdict.position().unwrap_or_default().0;
        settled
    }

    /// Adds the rows of a query.
    pub(crate) fn add_result(
        &mut self,
        sql: &str,
        ty: Option<&str>,
        rows: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> &mut abi::Rows {
        let rows = Vec::from_iter(rows.map(|row| self.arena.bytes(row.as_ref())));
        let result = abi::Rows {
            sql: self.arena.text(sql),
            ty: ty.map_or(null(), |ty| self.arena.text(ty)),
            rows: List::of(&rows),
            is_sampled: false,
            sampled_at: 0,
        };
        self.rows.push(rows);
        self.results.push_mut(result)
    }

    /// The event, once nothing more is to be added.
    pub(crate) fn finish(&mut self) -> &abi::Event {
        self.event.changes = List::of(&self.changes);
        self.event.results = List::of(&self.results);
        &self.event
    }

    /// The memory that it takes.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Self>()
            + self.arena.0.iter().map(Vec::capacity).sum::<usize>()
            + size_of_val(&self.changes[..])
            + (self.rows.iter().map(|it| size_of_val(&it[..]))).sum::<usize>()
    }
}
