//! The structs of `include/reprise.h`, which says what each field means.

#![allow(missing_docs)]

use std::ffi::c_char;

/// `REPRISE_ABI`.
pub(crate) const VERSION: u32 = 1;

pub(crate) type Text = *const c_char;

/// A pointer, and how many items it points to. The header has these as two fields.
#[repr(C)]
pub struct List<T> {
    pub first: *const T,
    pub count: usize,
}

pub type Bytes = List<u8>;

impl<T> List<T> {
    pub(crate) const EMPTY: Self = Self {
        first: std::ptr::null(),
        count: 0,
    };

    pub(crate) fn of(items: &[T]) -> Self {
        let (first, count) = (items.as_ptr(), items.len());
        if count == 0 {
            Self::EMPTY
        } else {
            Self { first, count }
        }
    }
}

#[repr(C)]
pub struct Member {
    pub name: Text,
    pub ty: Text,
}

#[repr(C)]
pub struct Table {
    pub name: Text,
    pub columns: List<Member>,
    pub key: List<Text>,
}

#[repr(C)]
pub struct Options {
    pub abi: u32,
    pub world: Text,
    pub nodes: List<Text>,
    pub token: Text,
    pub fresh_token: Text,
    pub authority: Text,
    /// These are bytes, since a foreign language may put any number in a `bool`.
    pub only_given_nodes: u8,
    pub timestamps: u8,
    pub ping_after_ms: u32,
    pub leave_after_ms: u32,
    pub idle_ms: u32,
    pub tables: List<Table>,
    pub reducers: List<Member>,
}

#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    Insert,
    Update,
    Delete,
    Event,
}

#[repr(C)]
pub struct Change {
    pub kind: ChangeKind,
    pub declared: i32,
    pub table: Text,
    pub ty: Text,
    pub key: Bytes,
    pub before: Bytes,
    pub after: Bytes,
}

#[repr(C)]
pub struct Rows {
    pub sql: Text,
    pub ty: Text,
    pub rows: List<Bytes>,
    pub is_sampled: bool,
    pub sampled_at: u64,
}

#[repr(C)]
pub struct Error {
    pub code: Text,
    pub message: Bytes,
    pub failure: Text,
    pub retry_after_ms: u32,
}

#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Ok,
    Failed,
    Refused,
    Unknown,
}

#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    Connected,
    Disconnected,
    Waiting,
    Updated,
    Settled,
    ViewLost,
    QueryLost,
    Closed,
}

#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    pub outcome: Outcome,
    pub request: u64,
    pub position: u64,
    pub time_us: i64,
    pub missed_events: bool,
    pub identity: [u8; 16],
    pub text: Text,
    pub token: Text,
    pub error: Error,
    pub ty: Text,
    pub value: Bytes,
    pub changes: List<Change>,
    pub results: List<Rows>,
}

#[repr(C)]
#[derive(Default)]
pub struct Clock {
    pub round_trip_us: i64,
    pub now_us: i64,
    pub render_us: i64,
}
