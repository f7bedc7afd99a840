//! The bounds on a node's own queues. Those that are worth changing are in `Tuning`.

use std::time::Duration;

/// Inputs that wait for their log entry. More are dropped, and their gateways repeat them.
pub(crate) const MAX_WAITING_INPUTS: usize = 1 << 16;
/// A world is busy while its batches follow each other closely, and have this many inputs.
pub(crate) const BUSY_BATCH_INPUTS: usize = 2;
/// How many of `Tuning::entry_gap` its next batch may then be late by, if nothing else happens.
pub(crate) const BUSY_ALARM_GAPS: u32 = 3;
/// A replica takes no more entries while its disk owes this much.
pub(crate) const MAX_UNFLUSHED_BYTES: usize = 64 << 20;
/// Entries that an executor has been given and has not yet run.
pub(crate) const MAX_UNEXECUTED_ENTRIES: u64 = 4096;
/// About the entries in one event for an executor. Its results leave between events.
pub(crate) const MAX_DELIVERY_BYTES: usize = 512;
/// A copy that is behind by fewer entries than this has been held up, and not overloaded.
pub(crate) const LEAST_SWAMPING_ENTRIES: u64 = 256;
/// Reads that wait for a primary. More are dropped, and time out.
pub(crate) const MAX_WAITING_READS: usize = 1 << 16;
/// No retry waits longer than this, however many have gone before.
pub(crate) const MAX_RETRY_WAIT: Duration = Duration::from_secs(2);

/// A call that takes this long costs as much again for the waiting that it causes.
pub(crate) const LONG_CALL: Duration = Duration::from_micros(400);
/// A call that uses up its budget achieves nothing, and costs this many times as much.
pub(crate) const EXHAUSTED_COST_FACTOR: u32 = 4;
/// A call is never charged for more than this many times its metered work.
pub(crate) const MAX_TIME_OVER_METERED: u32 = 100;
/// What each byte of arguments costs, beyond the first few. It comes to 5 MB a second.
pub(crate) const BYTE_COST: Duration = Duration::from_nanos(200);
pub(crate) const FREE_BYTES: usize = 128;
/// It takes this many accounts in a row to show that a reducer is usually as costly as this...
pub(crate) const LEAST_COST_SAMPLES: usize = 3;
pub(crate) const FIRST_USUAL_COST: Duration = Duration::from_millis(1);
/// ...and each further one, up to this many, can show four times as much.
pub(crate) const COST_SAMPLES: usize = 9;
/// The most that a reducer's usual cost is taken to be, in `Tuning::call_patience`.
pub(crate) const MAX_USUAL_PATIENCES: u32 = 2;
/// A debt also shrinks by one part in this many of the time that passes.
pub(crate) const DEBT_RELIEF_ONE_IN: u32 = 50;
/// The credit that a reducer's queue can spend at once.
pub(crate) const CREDIT_BURST: Duration = Duration::from_millis(5);
/// In a queue that is refusing calls, the longest that one may save up while its caller's next waits.
pub(crate) const MAX_HOLD_UP: Duration = Duration::from_millis(5);
/// While the executor is further behind than this, accounts whose use is not light are held back...
pub(crate) const MAX_SCHEDULED_LAG: Duration = Duration::from_millis(5);
pub(crate) const LIGHT_USE: Duration = Duration::from_millis(30);
/// ...so that their work in the log shrinks by one part in this many, each time that it goes round.
pub(crate) const BACK_OFF_ONE_IN: u32 = 8;
/// The budgets that one account may have in the log and not yet run.
pub(crate) const MAX_WINDOW_US: u32 = 128_000;
pub(crate) const MAX_OWNER_WINDOW_US: u32 = 8_000_000;
/// After a call that costs this much, its account has one in flight at a time, and earns more anew.
pub(crate) const COSTLY_CALL: Duration = Duration::from_millis(2);
/// Use and debts halve in this many of `Tuning::call_patience`, which is also the largest debt.
pub(crate) const HALF_LIFE_PATIENCES: u32 = 10;
/// An account that has made no call for so many half-lives is dropped.
pub(crate) const IDLE_HALF_LIVES: u32 = 10;
/// A call is refused for a long wait only if work accounts for one part in this many of that time.
pub(crate) const LATE_WORK_ONE_IN: u32 = 2;
/// How often in one `Tuning::call_patience` calls that have waited too long are looked for.
pub(crate) const SWEEPS_PER_PATIENCE: u32 = 4;
/// The least that a throttled caller is told to wait.
pub(crate) const LEAST_RETRY_AFTER: Duration = Duration::from_millis(50);
/// The calls that wait for their turn, in one account and in all. More are dropped, and repeated.
pub(crate) const MAX_ACCOUNT_BYTES: usize = 4 << 20;
pub(crate) const MAX_SCHEDULED_BYTES: usize = 64 << 20;
/// What each counts there, beside its arguments.
pub(crate) const WAITING_CALL_BYTES: usize = 256;

/// A gateway's unanswered calls to one world.
pub(crate) const MAX_CALLS_IN_FLIGHT: usize = 1 << 15;
/// The bytes of their arguments.
pub(crate) const MAX_CALL_BYTES_IN_FLIGHT: usize = 64 << 20;
/// For how many of `Tuning::queue_delay` calls must keep waiting too long before any is refused. A
/// failover, a publish or a pause makes a queue too, but one that drains.
pub(crate) const PATIENCE_DELAYS: u32 = 10;
/// The bytes of one player's unanswered calls.
pub(crate) const MAX_SESSION_CALL_BYTES: usize = 1 << 20;
/// Once half of a gateway's room is taken, the rest is for small calls by those with fewer than this.
pub(crate) const FEW_CALLS: usize = 16;
pub(crate) const SMALL_CALL_BYTES: usize = 2 << 10;
/// A gateway that cannot keep up closes the connections that take one part in this many of its work.
pub(crate) const SHED_ONE_IN: usize = 4;
/// A gateway's unanswered HTTP requests and queries.
pub(crate) const MAX_ERRANDS: usize = 1 << 13;
/// One connection's unanswered changes of view.
pub(crate) const MAX_WAITING_VIEW_CHANGES: usize = 16;
/// How long a publish may take, compiling included.
pub(crate) const PUBLISH_TIMEOUT: Duration = Duration::from_secs(60);
/// The time between two clients that a gateway sends away when its node is stopping...
pub(crate) const FAREWELL_GAP: Duration = Duration::from_millis(2);
/// ...unless they would then take longer than this in all.
pub(crate) const MAX_FAREWELL_TIME: Duration = Duration::from_secs(1);
/// The pings in a row that a client may leave unanswered, each for a `Tuning::heartbeat_interval`.
pub(crate) const MAX_UNANSWERED_PINGS: u8 = 3;
/// How late a client's check may be, if nothing wakes its gateway sooner.
pub(crate) const HEARTBEAT_SLACK: Duration = Duration::from_millis(20);
/// The clients that a gateway checks before it looks for calls and replies again.
pub(crate) const HEARTBEATS_PER_POLL: usize = 16;
/// The changes that may wait for one write to a client, before any more close its connection.
pub(crate) const MAX_OUTBOX_CHANGE_BYTES: usize = 16 << 20;
/// The same for what a gateway answers by itself, such as refusals.
pub(crate) const MAX_OUTBOX_ANSWER_BYTES: usize = 4 << 20;
/// The rows of one import, once they are packed. It is the largest input that is logged.
pub(crate) const MAX_IMPORT_BYTES: usize = 20 << 20;
/// How long a client may leave its socket full.
pub(crate) const MAX_BACKLOG_TIME: Duration = Duration::from_secs(20);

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
/// The writes that are merely due which a gateway makes before it looks for calls and replies again.
pub(crate) const UNHURRIED_WRITES_PER_POLL: usize = 4;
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
/// How often a gateway tells a world of a closed connection without hearing that it was heard.
pub(crate) const MAX_DETACH_TRIES: u8 = 100;

/// What replaying one transaction is taken to cost, unless it was a costly one.
pub(crate) const REPLAY_US_PER_POSITION: u64 = 4;
/// However large a world is, it is saved once its log has grown by this much.
pub(crate) const MAX_SNAPSHOT_LOG_BYTES: u64 = 256 << 20;
/// The entries that one step of trimming drops, and the pause between steps.
pub(crate) const TRIM_ENTRIES: u64 = 512;
pub(crate) const TRIM_PAUSE: Duration = Duration::from_millis(4);
/// The pieces of a snapshot that one peer may have asked for and not had.
pub(crate) const PIECES_IN_FLIGHT: usize = 8;
/// The pieces that one job looks for on disk, when a transfer resumes.
pub(crate) const PIECES_SOUGHT_AT_ONCE: usize = 64;
/// How long a snapshot is kept for a peer that has stopped asking for it.
pub(crate) const SNAPSHOT_LEASE: Duration = Duration::from_secs(10);
/// A replica gives the primary this many of its intervals to archive an entry.
pub(crate) const REPLICA_ARCHIVE_INTERVALS: u32 = 4;
/// A job that has waited this long for the archive raises the alarm.
pub(crate) const ARCHIVE_PATIENCE: Duration = Duration::from_secs(30);
/// The rows that one job of an audit reads.
pub(crate) const AUDIT_STEP_BYTES: usize = 16 << 20;
/// The rounds of hash checks that a late attestation can still count in.
pub(crate) const MAX_OPEN_ROUNDS: usize = 16;
/// The writes that a copy remembers since its hashes were last borne out, as evidence.
pub(crate) const MAX_TRAIL: usize = 1 << 20;
/// The files of evidence that a copy keeps.
pub(crate) const EVIDENCE_FILES: u32 = 4;
/// A copy that has been rebuilt this often by one process has something wrong with its machine.
pub(crate) const MAX_REBUILDS: u32 = 16;
/// Once may be the machine's fault. Twice at one place is the input's.
pub(crate) const ABORTS_BEFORE_QUARANTINE: usize = 2;
/// A gateway with more connections than this writes to each less often, down to half as often.
pub(crate) const CONNECTIONS_AT_FULL_PACE: u32 = 900;

/// For how many of `Tuning::survey_interval` the steward believes what a primary has said.
pub(crate) const CENSUS_LIFE_ROUNDS: u32 = 3;
/// For how many a node must have been within its reach before it is asked to lead more worlds.
pub(crate) const STEADY_ROUNDS: u32 = 10;
/// How many plans it may draw in one, while the directory keeps changing.
pub(crate) const PLANS_PER_ROUND: u32 = 4;
/// Over about how many a world's work is averaged.
pub(crate) const WEIGHT_SMOOTHING_ROUNDS: u64 = 8;
/// How late a write may be, if nothing wakes its gateway sooner.
pub(crate) const WRITE_SLACK: Duration = Duration::from_millis(1);
/// A client that has been sent nothing for this many of `Tuning::write_delay` waits for no change.
pub(crate) const QUIET_DELAYS: u32 = 4;

/// The reducers and the callers of one world that the metrics name.
pub(crate) const MAX_NAMED_REDUCERS: usize = 16;
pub(crate) const MAX_NAMED_CALLERS: usize = 5;
/// The callers among whom those are sought, and how long each stays after its last costly call.
pub(crate) const MAX_WATCHED_CALLERS: usize = 32;
pub(crate) const CALLER_MEMORY: Duration = Duration::from_mins(5);
