//! The bounds on an executor's queues and reads. Those that are worth changing are in `Tuning`.

use std::time::Duration;

/// The rows that one query, or one change of view, may read.
pub(crate) const MAX_QUERY_ROWS: usize = 2_000_000;
/// The memory that a change of view may take, and that a player's query may.
pub(crate) const MAX_QUERY_BYTES: usize = 64 << 20;
pub(crate) const MAX_PLAYER_QUERY_BYTES: usize = 8 << 20;
/// The same for an administrator.
pub(crate) const MAX_OWNER_QUERY_BYTES: usize = 128 << 20;
/// What the owner's queries may read, since checking a whole world is the owner's job.
pub(crate) const MAX_OWNER_QUERY_ROWS: usize = 1 << 32;
/// The bytes that a query may return on the world's own thread.
pub(crate) const MAX_INLINE_BYTES: usize = 1 << 20;
/// A world's queries that run on other threads at once. Each pins a frozen view.
pub(crate) const MAX_QUERY_JOBS: usize = 256;
/// How many of them one player may have.
pub(crate) const MAX_READER_JOBS: usize = 4;
/// How far ahead of their allowance a player may read.
pub(crate) const READER_BURST: Duration = Duration::from_secs(5);
/// How often a player who is further ahead may still load a first view. The largest there can be,
/// loaded this often, is the usual allowance.
pub(crate) const FIRST_VIEW_GAP: Duration = Duration::from_secs(5);
/// What a query costs before it reads anything, in rows.
pub(crate) const ROWS_PER_QUERY: usize = 20;
/// Asking the game to let its reader in counts as this many for each nominal microsecond.
pub(crate) const ROWS_PER_WORK_US: usize = 10;
/// What it returns counts as a row for each this many bytes.
pub(crate) const BYTES_PER_ROW: usize = 128;
/// Live queries are judged by the work that they have caused for nothing in at most this long.
pub(crate) const IDLE_WORK_WINDOW: Duration = Duration::from_secs(1);
/// How long the watchers of a feed that could not be followed may read nothing.
pub(crate) const OVERRUN_PENALTY: Duration = Duration::from_secs(5);
/// One player's comparisons in live queries that have to be tried on every change.
pub(crate) const MAX_READER_UNINDEXED: usize = reprise_query::limits::MAX_UNINDEXED_COMPARISONS / 4;
/// The least time between two reports about the same offender.
pub(crate) const REPORT_GAP: Duration = Duration::from_secs(10);
/// The offenders that a world reports in that time.
pub(crate) const MAX_REPORTED_OFFENDERS: usize = 16;
/// The changes that may pile up for one change of view while its rows are read.
pub(crate) const MAX_LOAD_BACKLOG_BYTES: usize = 8 << 20;
/// The module's log lines that a copy remembers.
pub(crate) const MAX_LOG_LINES: usize = 4096;
/// The changes and notices that an executor gathers before it tells the gateways, after a rest...
pub(crate) const FIRST_UNANNOUNCED: usize = 24;
/// ...and the most that it ever does.
pub(crate) const MAX_UNANNOUNCED: usize = 256;
/// The recent changes that a copy keeps, so that clients can resume their views.
pub(crate) const MAX_HISTORY_BYTES: usize = 32 << 20;
/// A smaller world keeps only as much as its rows weigh, or this...
pub(crate) const LEAST_HISTORY_BYTES: usize = 1 << 20;
/// ...of the changes that are older than this, which is longer than a failover.
pub(crate) const FRESH_HISTORY: Duration = Duration::from_secs(3);
/// A resume may read this many times what a query may on the world's own thread, since a player in
/// a crowd misses thousands of changes in a second.
pub(crate) const RESUME_ROWS_FACTOR: usize = 25;
/// Views that wait to be resumed. More are reloaded.
pub(crate) const MAX_WAITING_RESUMES: usize = 1 << 15;
/// The views that are resumed from one frozen state, and by one job.
pub(crate) const RESUMES_PER_ROUND: usize = 256;
pub(crate) const RESUMES_PER_JOB: usize = 8;

/// What replaying one transaction is taken to cost, unless it was a costly one.
pub(crate) const REPLAY_US_PER_POSITION: u64 = 4;
/// The rounds of hash checks that a late attestation can still count in.
pub(crate) const MAX_OPEN_ROUNDS: usize = 16;
/// The writes that a copy remembers since its hashes were last borne out, as evidence.
pub(crate) const MAX_TRAIL: usize = 1 << 20;
