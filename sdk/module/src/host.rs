//! Safe forms of the host's calls, in terms of bytes.
//!
//! Little here is generic, so most is compiled once however many tables a module has.

use std::borrow::Cow;
use std::mem::MaybeUninit;
use std::ops::Bound;

#[cfg(target_arch = "wasm32")]
use reprise_types::abi::host as imports;
use reprise_types::abi::{self, Scanned};
use reprise_types::{Data, Identity, Reader};

use crate::WriteError;
use crate::declarations::{TableDeclaration, unpack};

/// Most rows and keys fit in this. Asking for one size keeps reusing the same few blocks.
const USUAL_BYTES: usize = 256;

/// A range of one index, as `scan` takes it.
#[derive(Clone)]
pub(crate) struct Range {
    pub(crate) table: &'static TableDeclaration,
    pub(crate) index: u32,
    pub(crate) lower: Bound<Vec<u8>>,
    pub(crate) upper: Bound<Vec<u8>>,
    pub(crate) is_backward: bool,
}

/// A box's bounds on its second column, as `scan_box` takes them.
#[derive(Clone, Default)]
pub(crate) struct Cross {
    pub(crate) offset: u32,
    pub(crate) bounds: Vec<u8>,
}

impl Range {
    /// Its two keys and its flags.
    #[inline]
    fn parts(&self) -> (&[u8], &[u8], u32) {
        fn split(bound: &Bound<Vec<u8>>, excluded: u32) -> (&[u8], u32) {
            match bound {
                Bound::Included(key) => (key, 0),
                Bound::Excluded(key) => (key, excluded),
                Bound::Unbounded => (&[], 0),
            }
        }
        let (lower, lower_flag) = split(&self.lower, abi::SCAN_EXCLUDE_LOWER);
        let (upper, upper_flag) = split(&self.upper, abi::SCAN_EXCLUDE_UPPER);
        let direction = u32::from(self.is_backward) * abi::SCAN_BACKWARD;
        (lower, upper, lower_flag | upper_flag | direction)
    }
}

#[inline]
pub(crate) fn buffer() -> Vec<u8> {
    Vec::with_capacity(USUAL_BYTES)
}

#[inline]
pub(crate) fn packed(value: &impl Data) -> Vec<u8> {
    let mut bytes = buffer();
    value.pack(&mut bytes);
    bytes
}

#[inline]
pub(crate) fn unpacked<T: Data>(bytes: &[u8]) -> T {
    unpack(&mut Reader::new(bytes))
}

pub(crate) fn seed() -> [u8; abi::SEED_BYTES] {
    let mut seed = [0; abi::SEED_BYTES];
    // SAFETY: the host writes that many bytes.
    unsafe { imports::seed(seed.as_mut_ptr()) };
    seed
}

pub(crate) fn session() -> Option<u64> {
    // SAFETY: it takes no pointer.
    Some(unsafe { imports::session() }).filter(|&id| id != 0)
}

pub(crate) fn budget_left_us() -> u32 {
    // SAFETY: it takes no pointer.
    unsafe { imports::budget_left() }
}

pub(crate) fn end_sessions(player: Identity, reason: &str) {
    let player = player.0.to_le_bytes();
    // SAFETY: each pointer is good for its length.
    unsafe { imports::end_sessions(player.as_ptr(), reason.as_ptr(), reason.len() as u32) }
}

/// An answer that does not fit is asked for again. A request has an answer only if it did nothing.
pub(crate) fn outside(operation: u32, argument: &[u8]) -> Option<String> {
    let mut text = buffer();
    loop {
        let (out, room) = (text.as_mut_ptr(), text.capacity() as u32);
        // SAFETY: each pointer is good for its length.
        let length = unsafe {
            imports::outside(
                operation,
                argument.as_ptr(),
                argument.len() as u32,
                out,
                room,
            )
        };
        let length = usize::try_from(length).ok()?;
        if length <= text.capacity() {
            // SAFETY: the host wrote that many bytes.
            unsafe { text.set_len(length) };
            return String::from_utf8(text).ok();
        }
        text.reserve(length);
    }
}

/// Room for most rows. What the host does not write costs nothing, and a row that does not fit has
/// to be looked up twice.
pub(crate) type Room = [MaybeUninit<u8>; 1024];

/// The row, in `room` if it fits there.
#[inline]
pub(crate) fn get<'a>(
    table: &TableDeclaration,
    index: u32,
    key: &[u8],
    room: &'a mut Room,
) -> Option<Cow<'a, [u8]>> {
    let length = get_into(table, index, key, room)?;
    match room.get(..length) {
        // SAFETY: the host wrote the row, since it fits.
        Some(row) => Some(Cow::Borrowed(unsafe { row.assume_init_ref() })),
        None => get_large(table, index, key, length).map(Cow::Owned),
    }
}

#[cold]
fn get_large(table: &TableDeclaration, index: u32, key: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut row = Vec::with_capacity(length);
    get_into(table, index, key, row.spare_capacity_mut())?;
    // SAFETY: nothing has been written since the row had that length.
    unsafe { row.set_len(length) };
    Some(row)
}

/// Returns the row's length, whether or not it fits.
#[inline]
fn get_into(
    table: &TableDeclaration,
    index: u32,
    key: &[u8],
    out: &mut [MaybeUninit<u8>],
) -> Option<usize> {
    let (id, key, key_length) = (table.id(), key.as_ptr(), key.len() as u32);
    let (out, room) = (out.as_mut_ptr().cast(), out.len() as u32);
    // SAFETY: each pointer is good for its length.
    usize::try_from(unsafe { imports::get(id, index, key, key_length, out, room) }).ok()
}

/// Fills the spare room of `out`, which is empty, with the rows that follow `after`.
pub(crate) fn scan(range: &Range, after: &[u8], out: &mut Vec<u8>, max_rows: u32) -> Scanned {
    let (lower, upper, flags) = range.parts();

    // SAFETY: each pointer is good for its length.
    let scanned = Scanned::from_bits(unsafe {
        imports::scan(
            range.table.id(),
            range.index,
            flags,
            lower.as_ptr(),
            lower.len() as u32,
            upper.as_ptr(),
            upper.len() as u32,
            after.as_ptr(),
            after.len() as u32,
            out.as_mut_ptr(),
            out.capacity() as u32,
            max_rows,
        )
    });
    // SAFETY: the host wrote that many bytes.
    unsafe { out.set_len(scanned.written as usize) };
    scanned
}

/// The same for a box.
pub(crate) fn scan_box(
    range: &Range,
    cross: &Cross,
    after: &[u8],
    out: &mut Vec<u8>,
    max_rows: u32,
) -> Scanned {
    let (lower, upper, flags) = range.parts();
    // SAFETY: each pointer is good for its length.
    let scanned = Scanned::from_bits(unsafe {
        imports::scan_box(
            range.table.id(),
            range.index,
            flags,
            lower.as_ptr(),
            lower.len() as u32,
            upper.as_ptr(),
            upper.len() as u32,
            after.as_ptr(),
            after.len() as u32,
            out.as_mut_ptr(),
            out.capacity() as u32,
            max_rows,
            cross.offset,
            cross.bounds.as_ptr(),
            cross.bounds.len() as u32,
        )
    });
    // SAFETY: the host wrote that many bytes.
    unsafe { out.set_len(scanned.written as usize) };
    scanned
}

/// How many rows follow `after`, up to `max_rows`.
pub(crate) fn count_range(range: &Range, cross: &Cross, after: &[u8], max_rows: u32) -> u32 {
    let (lower, upper, flags) = range.parts();
    // SAFETY: each pointer is good for its length.
    let count = unsafe {
        imports::count_range(
            range.table.id(),
            range.index,
            flags,
            lower.as_ptr(),
            lower.len() as u32,
            upper.as_ptr(),
            upper.len() as u32,
            after.as_ptr(),
            after.len() as u32,
            max_rows,
            cross.offset,
            cross.bounds.as_ptr(),
            cross.bounds.len() as u32,
        )
    };
    count as u32
}

pub(crate) fn count(table: &TableDeclaration) -> u64 {
    // SAFETY: it takes no pointer.
    unsafe { imports::count(table.id()) }
}

/// Returns the number that the table gave to the row, if it gave one.
pub(crate) fn insert(table: &TableDeclaration, row: &[u8]) -> Result<Option<u64>, WriteError> {
    let mut number = 0;
    // SAFETY: each pointer is good for its length.
    let code = unsafe { imports::insert(table.id(), row.as_ptr(), row.len() as u32, &mut number) };
    written(table, code).map(|()| (number != 0).then_some(number))
}

pub(crate) fn update(table: &TableDeclaration, row: &[u8]) -> Result<(), WriteError> {
    // SAFETY: the pointer is good for its length.
    let code = unsafe { imports::update(table.id(), row.as_ptr(), row.len() as u32) };
    written(table, code)
}

pub(crate) fn upsert(table: &TableDeclaration, row: &[u8]) -> Result<(), WriteError> {
    // SAFETY: the pointer is good for its length.
    let code = unsafe { imports::upsert(table.id(), row.as_ptr(), row.len() as u32) };
    written(table, code)
}

pub(crate) fn delete(table: &TableDeclaration, key: &[u8]) -> bool {
    // SAFETY: the pointer is good for its length.
    unsafe { imports::delete(table.id(), key.as_ptr(), key.len() as u32) == abi::DONE }
}

pub(crate) fn emit(table: &TableDeclaration, row: &[u8]) {
    // SAFETY: the pointer is good for its length.
    unsafe { imports::emit(table.id(), row.as_ptr(), row.len() as u32) }
}

fn written(declaration: &TableDeclaration, code: i32) -> Result<(), WriteError> {
    let table = declaration.name;
    match code {
        abi::DONE => Ok(()),
        abi::MISSING => Err(WriteError::Missing { table }),
        _ => {
            let index = declaration.indexes[(abi::DUPLICATE - code) as usize].name;
            Err(WriteError::Duplicate { table, index })
        }
    }
}

/// A module also compiles natively, so that tools can check it and clients can share its types.
/// There it can get no [`Tx`](crate::Tx), and so none of these is reached.
#[cfg(not(target_arch = "wasm32"))]
#[allow(clippy::too_many_arguments)]
mod imports {
    macro_rules! absent {
        ($($name:ident($($parameter:ty),*) -> $result:ty;)*) => {$(
            pub(super) unsafe fn $name($(_: $parameter),*) -> $result {
                unreachable!("tables exist only inside a world")
            }
        )*};
    }

    type In = *const u8;
    type Out = *mut u8;

    absent! {
        seed(Out) -> ();
        session() -> u64;
        budget_left() -> u32;
        end_sessions(In, In, u32) -> ();
        get(u32, u32, In, u32, Out, u32) -> i32;
        scan(u32, u32, u32, In, u32, In, u32, In, u32, Out, u32, u32) -> u64;
        scan_box(u32, u32, u32, In, u32, In, u32, In, u32, Out, u32, u32, u32, In, u32) -> u64;
        count_range(u32, u32, u32, In, u32, In, u32, In, u32, u32, u32, In, u32) -> u64;
        count(u32) -> u64;
        insert(u32, In, u32, *mut u64) -> i32;
        update(u32, In, u32) -> i32;
        upsert(u32, In, u32) -> i32;
        delete(u32, In, u32) -> i32;
        emit(u32, In, u32) -> ();
        outside(u32, In, u32, Out, u32) -> i32;
    }
}
