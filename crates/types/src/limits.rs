//! The bounds that clients and modules can run into. Those that decide an outcome are part of the
//! log's meaning: changing one changes what a replay does.

use std::time::Duration;

/// Types nest no deeper than this.
pub const MAX_TYPE_DEPTH: usize = 16;
/// Tables in a module.
pub const MAX_TABLES: usize = 1024;
/// Reducers in a module.
pub const MAX_REDUCERS: usize = 4096;
/// Columns in a table.
pub const MAX_COLUMNS: usize = 256;
/// What a world keeps of the names and types that its columns have had, encoded.
pub const MAX_RETIRED_NAME_BYTES: usize = 256 << 10;
/// What that may add to the schema that clients are told. A name whose old clients cannot then be closed needs consent.
pub const MAX_TOLD_CONVERSION_BYTES: usize = 1 << 20;
/// A patch names its columns in one 64-bit mask. A wider row is sent whole when it changes.
pub const MAX_PATCHED_COLUMNS: usize = u64::BITS as usize;
/// Indexes on a table, the primary key included.
pub const MAX_INDEXES: usize = 16;
/// The name of a world, table, column, index or reducer.
pub const MAX_NAME_BYTES: usize = 64;

/// A packed row or event.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// A row's key in any one index.
pub const MAX_KEY_BYTES: usize = 1024;
/// A call's packed arguments.
pub const MAX_ARGUMENT_BYTES: usize = 512 << 10;
/// What a reducer returns. It is kept until the caller has it.
pub const MAX_RESULT_BYTES: usize = 64 << 10;
/// A module, as published.
pub const MAX_MODULE_BYTES: usize = 16 << 20;

/// How long a busy machine may need to compile a module of this size, which is about ten times what one idle
/// core takes. Whatever waits for a compiler waits this much longer.
pub const fn time_to_compile(module_bytes: usize) -> Duration {
    Duration::from_secs(30 * (module_bytes as u64 >> 20))
}

/// A WebSocket message from a client.
pub const MAX_CLIENT_FRAME_BYTES: usize = 1 << 20;
/// The lines of a module's log that a copy keeps.
pub const MAX_KEPT_LOG_LINES: usize = 4096;
/// The text of a query.
pub const MAX_SQL_BYTES: usize = 16 << 10;
/// Live queries on one connection.
pub const MAX_LIVE_QUERIES: usize = 1024;
/// One-off queries that are unanswered on one connection.
pub const MAX_QUERIES_IN_FLIGHT: usize = 32;
/// How far a session's newest call may be ahead of those that the client has seen settled.
pub const MAX_UNSETTLED_CALLS: u64 = 4096;

/// How long a player whose connection broke counts as present, and so has to come back.
pub const PRESENCE_GRACE: Duration = Duration::from_secs(5);
/// How long an abandoned session, or an `Idempotency-Key`, keeps its receipts.
pub const RECEIPT_LIFETIME: Duration = Duration::from_secs(600);
/// How long an administrator's keys keep their receipts after that, while there is room.
pub const KEY_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How far ahead of the world's time a player's key may be dated. An administrator's may be [`KEY_RETENTION`]
/// further ahead, and its receipt then lasts longer by as much.
pub const MAX_KEY_LEAD: Duration = Duration::from_secs(300);
/// All that a WebSocket may send up to the end of its first message, which must sign it in.
pub const MAX_GREETING_BYTES: usize = 16 << 10;

/// A world may grow to this size however full its nodes are.
pub const LEAST_CAP_BYTES: u64 = 1 << 20;
/// A world may grow until it is this many times as large as the room that is left on one of its nodes.
pub const WORLD_BYTES_PER_FREE_BYTE: u64 = 16;
/// While a world has just this quota, no cap stops the owner's restore of it. A rewind has found the room beforehand.
pub const UNCAPPED_QUOTA_BYTES: u64 = (1 << 50) + 1;

/// The most that a packed account may take. A pass has it in hexadecimal, and must fit in a greeting or a header.
pub const MAX_ACCOUNT_BYTES: usize = 2048;
