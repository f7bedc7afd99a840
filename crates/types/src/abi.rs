//! How a module and its host talk: what a module exports, what it may import, and the numbers that
//! pass between them.
//!
//! Every call starts from the same memory, so a module never needs to free anything, and nothing
//! that it leaves behind is seen again. Pointers and lengths are `u32`s in the module's memory. Rows
//! and arguments are packed, and keys are in the form that sorts: see [`row`](crate::row).
//!
//! # Exports
//!
//! | Name | Type | Does |
//! |---|---|---|
//! | [`PREPARE`] | `()`, optional | Runs once, at publish. The memory that it leaves is where every call starts. |
//! | [`DESCRIBE`] | `()` | Passes the [`wire`](crate::wire) form of a [`Schema`](crate::Schema) to `finish`, perhaps followed by a list of [`Heritage`](crate::upgrade::Heritage), and then perhaps by a list of their [`reads`](crate::upgrade::Heritage::reads). |
//! | [`CALL`] | `(reducer, input_length)` | Runs a reducer. Unless it calls `finish`, it succeeds with an empty value. |
//!
//! The first two have no tables, and so have use only for `finish`, `panic` and `log`.
//!
//! # Interpreters
//!
//! A module that imports `script` is an interpreter, such as the engine that TypeScript runs on. Its
//! script is its last section: a custom one named [`SCRIPT_SECTION`]. A node compiles the rest once,
//! however many scripts follow it.
//!
//! # Imports
//!
//! They come from [`IMPORTS`], and are declared in `host` when this crate is compiled to
//! WebAssembly. Misusing one (a bad pointer, table or index, or a row that is malformed or too large)
//! fails the call on the spot. So does running out of budget, and so does `memory.grow` beyond the
//! limit: it never returns -1, so an allocator has nothing to report.

use crate::{Identity, Position, Timestamp};

/// The import module that holds this version of the interface.
pub const IMPORTS: &str = "reprise_v1";
/// The export that warms the module up.
pub const PREPARE: &str = "reprise_prepare";
/// The export that gives the schema.
pub const DESCRIBE: &str = "reprise_describe";
/// The export that runs a reducer.
pub const CALL: &str = "reprise_call";

/// The import that makes a module an interpreter.
pub const SCRIPT_IMPORT: &str = "script";
/// The custom section that holds an interpreter's script.
pub const SCRIPT_SECTION: &str = "reprise_script";
/// Passed to an interpreter's [`CALL`] in place of a reducer, after a call has been stopped and before
/// memory is put back. It gives `finish` a line for each frame of its script, innermost first: the
/// function, the file and the line's number, with tabs between them.
pub const BACKTRACE: u32 = u32::MAX;

/// From a write: it was done.
pub const DONE: i32 = 0;
/// From `get`, `update` or `delete`: no row has that key.
pub const MISSING: i32 = -1;
/// From a write: another row has that primary key, and nothing was changed. A clash in the unique
/// index numbered `n` gives `DUPLICATE - n`.
pub const DUPLICATE: i32 = -2;

/// For `finish`: the bytes are the packed return value.
pub const FINISH_VALUE: u32 = 0;
/// For `finish`: the bytes are an error message, and the transaction is rolled back.
pub const FINISH_ERROR: u32 = 1;

/// For `scan`: from the greatest key to the least.
pub const SCAN_BACKWARD: u32 = 1;
/// For `scan`: leaves out the keys that start with `lower`.
pub const SCAN_EXCLUDE_LOWER: u32 = 2;
/// For `scan`: leaves out the keys that start with `upper`.
pub const SCAN_EXCLUDE_UPPER: u32 = 4;
/// Each row that `scan` writes follows its length, a little-endian `u32`.
pub const SCAN_LENGTH_BYTES: usize = 4;

/// For `scan_box` and `count_range`: the most that the two bounds may take together.
pub const MAX_CROSS_BYTES: u32 = 32;

/// What `seed` writes.
pub const SEED_BYTES: usize = 32;

/// The start of a call's input. The packed arguments follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context {
    /// Who is calling.
    pub caller: Identity,
    /// The transaction's assigned time.
    pub time: Timestamp,
    /// The transaction's place in history.
    pub position: Position,
}

impl Context {
    /// The fields in order, little-endian.
    pub const BYTES: usize = 32;

    /// As the host writes it.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..16].copy_from_slice(&self.caller.0.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.time.0.to_le_bytes());
        bytes[24..].copy_from_slice(&self.position.0.to_le_bytes());
        bytes
    }

    /// As the module reads it.
    #[inline]
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        fn field<const N: usize>(bytes: &[u8]) -> [u8; N] {
            *bytes.first_chunk().expect("the field is in the context")
        }
        Self {
            caller: Identity(u128::from_le_bytes(field(bytes))),
            time: Timestamp(i64::from_le_bytes(field(&bytes[16..]))),
            position: Position(u64::from_le_bytes(field(&bytes[24..]))),
        }
    }
}

/// What one `scan` did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scanned {
    /// How much of the buffer it filled.
    pub written: u32,
    /// The room that the next row and its length would need, or 0 if the range has no more.
    pub next: u32,
}

impl Scanned {
    /// As `scan` returns it.
    #[inline]
    pub fn to_bits(self) -> u64 {
        u64::from(self.next) << 32 | u64::from(self.written)
    }

    /// Reads what `scan` returned.
    #[inline]
    pub fn from_bits(bits: u64) -> Self {
        Self {
            written: bits as u32,
            next: (bits >> 32) as u32,
        }
    }
}

/// The imports. Each is safe if its pointers are good for the lengths that go with them.
#[cfg(target_arch = "wasm32")]
pub mod host {
    #[link(wasm_import_module = "reprise_v1")]
    unsafe extern "C" {
        /// Returns the length of the module's script, having written it only if it fits. Once the
        /// module has been prepared, there is none.
        pub fn script(out: *mut u8, room: u32) -> u32;

        /// Writes the call's `input_length` bytes: a [`Context`](super::Context), then the arguments.
        pub fn input(out: *mut u8);

        /// Writes this transaction's [`SEED_BYTES`](super::SEED_BYTES), which no player can predict.
        pub fn seed(out: *mut u8);

        /// The session that the call is made in or about, or 0 if there is none.
        pub fn session() -> u64;

        /// The whole nominal microseconds that are left of the call's budget.
        pub fn budget_left() -> u32;

        /// Ends the sessions of the player whose 16 little-endian bytes are at `player`, if the
        /// transaction commits. Their clients are given the text as the reason.
        pub fn end_sessions(player: *const u8, text: *const u8, length: u32);

        /// Finds the first row with this whole key in an index. Returns its length, having written
        /// it only if it fits, or [`MISSING`](super::MISSING).
        pub fn get(
            table: u32,
            index: u32,
            key: *const u8,
            key_length: u32,
            out: *mut u8,
            room: u32,
        ) -> i32;

        /// Writes as many whole rows of a range as fit, up to `max_rows`, and returns a
        /// [`Scanned`](super::Scanned). Every row is paid for, so start with a few.
        ///
        /// Each bound is the key of some leading columns, and takes in every key that starts with
        /// it, unless a flag says otherwise. An empty bound is no bound. To carry on, ask again with
        /// `after` as the last row received, which may lie inside `out`; at first it is empty. The
        /// host keeps no cursor, so the table may be written between batches.
        pub fn scan(
            table: u32,
            index: u32,
            flags: u32,
            lower: *const u8,
            lower_length: u32,
            upper: *const u8,
            upper_length: u32,
            after: *const u8,
            after_length: u32,
            out: *mut u8,
            room: u32,
            max_rows: u32,
        ) -> u64;

        /// As `scan`, but only the rows whose keys are within two more bounds, both included.
        ///
        /// `bounds` is the least value and then the greatest, which are equally long, in the form
        /// that sorts. They are compared with the bytes at `offset` in each key.
        pub fn scan_box(
            table: u32,
            index: u32,
            flags: u32,
            lower: *const u8,
            lower_length: u32,
            upper: *const u8,
            upper_length: u32,
            after: *const u8,
            after_length: u32,
            out: *mut u8,
            room: u32,
            max_rows: u32,
            offset: u32,
            bounds: *const u8,
            bounds_length: u32,
        ) -> u64;

        /// How many rows `scan_box` would give, up to `max_rows`. It reads none of them. With no
        /// `bounds` and an `offset` of 0, it counts the whole range.
        pub fn count_range(
            table: u32,
            index: u32,
            flags: u32,
            lower: *const u8,
            lower_length: u32,
            upper: *const u8,
            upper_length: u32,
            after: *const u8,
            after_length: u32,
            max_rows: u32,
            offset: u32,
            bounds: *const u8,
            bounds_length: u32,
        ) -> u64;

        /// How many rows a table has.
        pub fn count(table: u32) -> u64;

        /// Adds a row. If the table gave it a number, writes that to `number`.
        pub fn insert(table: u32, row: *const u8, length: u32, number: *mut u64) -> i32;

        /// Replaces the row that has the same primary key.
        pub fn update(table: u32, row: *const u8, length: u32) -> i32;

        /// Replaces the row that has the same primary key, or else adds it. It may be given a
        /// number, as by `insert`, but that is not reported.
        pub fn upsert(table: u32, row: *const u8, length: u32) -> i32;

        /// Removes the row that has this primary key.
        pub fn delete(table: u32, key: *const u8, key_length: u32) -> i32;

        /// Sends a row of an event table, if the transaction commits.
        pub fn emit(table: u32, row: *const u8, length: u32);

        /// Does one [`operation`](crate::outside::operation). Returns the length of the text that it gives,
        /// having written it only if it fits, or [`MISSING`](super::MISSING) if it gives none.
        pub fn outside(
            operation: u32,
            argument: *const u8,
            length: u32,
            out: *mut u8,
            room: u32,
        ) -> i32;

        /// Logs a line, whether or not the transaction commits. `level` counts through
        /// [`LogLevel`](crate::LogLevel) from 0. Long lines are cut, and too many are dropped.
        pub fn log(level: u32, text: *const u8, length: u32);

        /// Sets the outcome, which takes effect when the export returns. `how` is
        /// [`FINISH_VALUE`](super::FINISH_VALUE) or [`FINISH_ERROR`](super::FINISH_ERROR).
        pub fn finish(how: u32, bytes: *const u8, length: u32);

        /// Ends the call as a panic. The text gives the message and the place.
        pub fn panic(text: *const u8, length: u32) -> !;
    }
}
