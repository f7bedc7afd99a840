//! The bounds on what a gateway holds for its clients. Those that are worth changing are in `Tuning`.

use std::time::Duration;

/// A gateway's unanswered calls to one world.
pub(crate) const MAX_CALLS_IN_FLIGHT: usize = 1 << 15;
/// The bytes of their arguments.
pub(crate) const MAX_CALL_BYTES_IN_FLIGHT: usize = 64 << 20;
/// A refusal does not prolong a limit on calls while entries wait less than one part in this many of `Tuning::queue_delay`.
pub(crate) const PROMPT_DIVISOR: u32 = 4;
/// A few worlds that are late may each have a full thread of their own, on a node that has room.
pub(crate) const LEAST_LATE_WORLDS: usize = 4;
/// The queue that a stall of the log leaves may take this many times as long to drain, up to a limit.
pub(crate) const STALL_DRAIN_FACTOR: u32 = 3;
pub(crate) const MAX_STALL_DRAIN: Duration = Duration::from_secs(5);
/// The bytes of one player's unanswered calls.
pub(crate) const MAX_SESSION_CALL_BYTES: usize = 1 << 20;
/// Once half of a gateway's room is taken, the rest is for calls within `SMALL_CALL_BYTES`,
/// by those with fewer than this.
pub(crate) const FEW_CALLS: usize = 16;
/// A gateway that cannot keep up closes the connections that take one part in this many of its work.
pub(crate) const SHED_DIVISOR: usize = 4;
/// The memory of the plans of one connection's live queries.
pub(crate) const MAX_VIEW_PLAN_BYTES: usize = 24 << 20;
/// The work of finding the indexes for one connection's live queries. See `LiveQuery::intricacy`.
pub(crate) const MAX_VIEW_INTRICACY: usize = 2 << 20;
/// In `Tuning::planning_work`, each query counts as this many bytes...
pub(crate) const PLANNING_WORK_PER_QUERY: usize = 32;
/// ...in place of its first this many...
pub(crate) const SHORT_QUERY_BYTES: usize = 128;
/// ...and this many bytes of its plan count as one more.
pub(crate) const PLAN_BYTES_PER_WORK: usize = 64;
/// What a plan of unknown size counts as.
pub(crate) const UNKNOWN_PLAN_BYTES: usize = 256 << 10;
/// One connection's unanswered changes of view.
pub(crate) const MAX_WAITING_VIEW_CHANGES: usize = 16;
/// One node's steady clock is taken to lose no more than one part in this many on another's.
pub(crate) const CLOCK_DRIFT_DIVISOR: u32 = 14;
/// A gateway with fewer connections than this needs only part of its copy's notice to close them.
pub(crate) const PLAYERS_FOR_FULL_NOTICE: usize = 500;
/// That many players of a world, or more, are told that its copy is cut off in this many steps, this far apart.
pub(crate) const CUT_OFF_STEPS: usize = 30;
pub(crate) const CUT_OFF_STEP: Duration = Duration::from_millis(10);
/// A player is invited nowhere for this many of `Tuning::peer_timeout` after their welcome. One who has
/// just lost a node may still be waiting for their answers, and would have to start again.
pub(crate) const LEAST_STAY_TIMEOUTS: u32 = 6;
/// The hellos that a gateway holds for worlds without a primary. Any more are refused.
pub(crate) const MAX_HELD_HELLOS: usize = 4096;
/// How long it holds each.
pub(crate) const MAX_HELLO_HOLD: Duration = Duration::from_secs(10);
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
/// A change is shared by its watchers, and not copied for each, from one part in this many of `Tuning::merge_bytes`.
pub(crate) const SHARED_CHANGE_DIVISOR: usize = 8;
/// A client that keeps up is pinged at most this often in each `Tuning::merge_bytes` written to it.
pub(crate) const PINGS_PER_MERGE_BYTES: usize = 4;
/// It is pinged at least once in this many of those, and no more than as much again is written...
pub(crate) const UNCONFIRMED_MERGES: usize = 4;
/// ...once the pong has taken this many times as long as the last...
pub(crate) const LATE_PONG_FACTOR: u32 = 3;
/// ...and one part in this many of `Tuning::read_timeout`.
pub(crate) const LATE_PONG_DIVISOR: u32 = 5;
/// The prompt pongs that it takes to open a slow reader's window fully again.
pub(crate) const WINDOW_STEPS: u32 = 8;
/// How often a client hears that its frame is still arriving. Ours leave a node after 200 ms.
pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(40);
/// How long a client may go without a sign of reading, while its socket is full or its pong is late.
pub(crate) const MAX_BACKLOG_TIME: Duration = Duration::from_secs(20);

/// The writes that are merely due which a gateway makes before it looks for calls and replies again.
pub(crate) const UNHURRIED_WRITES_PER_POLL: usize = 4;
/// The same on a node that is batching.
pub(crate) const BATCHING_WRITES_PER_POLL: usize = 32;
/// The same for the writes of a paced lane, which are larger.
pub(crate) const PACED_WRITES_PER_POLL: usize = 4;
/// The outboxes that are fetched into the cache together, before changes are copied to them.
pub(crate) const PREFETCHED_COPIES: usize = 32;
/// How often a gateway tells a world of a closed connection without hearing that it was heard.
pub(crate) const MAX_DETACH_TRIES: u8 = 100;

/// A connection may have one byte compressed in each such time, which is 250 kB a second...
pub(crate) const COMPRESSION_PER_BYTE: Duration = Duration::from_micros(4);
/// ...and may run this far ahead.
pub(crate) const COMPRESSION_BURST: Duration = Duration::from_secs(1);

/// How often a stream of changes is written to a client, unless its module declares `updates_per_s`.
pub(crate) const USUAL_UPDATES_PER_S: u32 = 30;
/// A tick may come early by one part in this many of that interval, and still follow a quiet gap.
pub(crate) const TICK_JITTER_DIVISOR: u32 = 10;
/// Two gaps between ticks differ by no more than one part in this many of it.
pub(crate) const BEAT_JITTER_DIVISOR: u32 = 4;
/// On a loaded node that batches, a change expects no company after two gaps of this many of `Tuning::write_delay`.
pub(crate) const LONELY_DELAYS: u32 = 4;
/// How late a write may be, if nothing wakes its gateway sooner: one part in this many of its delay...
pub(crate) const WRITE_SLACK_DIVISOR: u32 = 8;
/// ...and at most this.
pub(crate) const MAX_WRITE_SLACK: Duration = Duration::from_millis(1);
/// A gateway with more waiting writes than this is crowded, which a small world alone cannot make it.
pub(crate) const CROWDED_WRITES: u32 = 500;
/// On a node that is batching, a change waits this many of `Tuning::write_gap` for each write that is waiting.
pub(crate) const BATCHING_GAPS: u32 = 2;
/// A client that has been sent nothing for this many of `Tuning::write_delay` waits for no change.
pub(crate) const QUIET_DELAYS: u32 = 2;
/// The changed reducers that a gateway remembers for clients who have not said that they know of them.
/// Beyond that, those clients must reconnect.
pub(crate) const MAX_CHANGED_REDUCERS: usize = 4096;
/// How long the shell may keep what a closed connection had yet to read.
pub(crate) const CLOSED_SOCKET_TIME: Duration = Duration::from_secs(1);

/// The queries with `EVERY` that are run together, and the least time between two such rounds of a world.
pub(crate) const MAX_SAMPLES_PER_ROUND: usize = 1024;
pub(crate) const LEAST_SAMPLE_ROUND_GAP: Duration = Duration::from_millis(10);
/// One that is under a rule is checked this often for a row that has left its player's sight...
pub(crate) const SIGHT_CHECK_GAP: Duration = Duration::from_secs(1);
/// ...and finding that out may take this many rows more than a run.
pub(crate) const SIGHT_CHECK_ROWS: usize = 1024;
/// After such an early run it is not checked for this long...
pub(crate) const EARLY_SAMPLE_GAP: Duration = Duration::from_secs(5);
/// ...or for this long for each row that it read, which is a hundredth of the usual allowance.
pub(crate) const EARLY_SAMPLE_GAP_PER_ROW: Duration = Duration::from_micros(250);
/// Those that no watcher could pay for are tried again together, at each multiple of this.
pub(crate) const UNPAID_SAMPLE_RETRY_US: i64 = 50_000;
/// Each has rounds of its own: the queries that read up to so many rows. A player's read no more than the third.
pub(crate) const SAMPLE_SIZES: [usize; 4] = [1 << 14, 1 << 18, 1 << 21, usize::MAX];
/// Where players take turns, a run counts as this many rows more than it last read.
pub(crate) const SAMPLE_TURN_ROWS: usize = 256;
/// Their watchers who have gone are forgotten once as many have come as were there, and this many more.
pub(crate) const LEAST_UNSWEPT_SAMPLE_WATCHERS: usize = 16;
