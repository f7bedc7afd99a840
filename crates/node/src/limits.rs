//! The bounds on the replicator's queues. Those that are worth changing are in `Tuning`.

use std::time::Duration;

pub(crate) use reprise_types::limits::WORLD_BYTES_PER_FREE_BYTE;

/// Inputs that wait for their log entry. More are dropped, and their gateways repeat them.
pub(crate) const MAX_WAITING_INPUTS: usize = 1 << 16;
/// An input that has no payer, and is larger than this, waits for room in the primary's log...
pub(crate) const LARGE_INPUT_BYTES: usize = 8 << 10;
/// ...with up to so much of them.
pub(crate) const MAX_HELD_INPUT_BYTES: usize = 64 << 20;
/// It goes after this many `Tuning::request_timeout`s with no repeat. A gateway that wants it lets only one pass.
pub(crate) const HELD_INPUT_TIMEOUTS: u32 = 2;
/// A large call is taken to wait in the scheduler for at most this many of `Tuning::max_queue_wait`.
pub(crate) const SCHEDULED_INPUT_QUEUE_WAITS: u32 = 2;
/// A world is busy while its batches follow each other closely, and have this many inputs.
pub(crate) const BUSY_BATCH_INPUTS: usize = 2;
/// How many of `Tuning::entry_gap` its next batch may then be late by, if nothing else happens.
pub(crate) const BUSY_ALARM_GAPS: u32 = 3;
/// A world is crowded while this many inputs come in each `Tuning::entry_gap`.
pub(crate) const CROWDED_GAP_INPUTS: u32 = 5;
/// How many of those gaps its batches are then apart...
pub(crate) const CROWDED_GAPS: u32 = 2;
/// ...unless one has this many inputs, beside which its own cost is slight.
pub(crate) const FULL_BATCH_INPUTS: usize = 64;
/// An entry takes no more inputs once their budgets come to this.
pub(crate) const MAX_ENTRY_BUDGETS_US: u32 = 128_000;
/// A message of more than this is not sent again while it is still on its way.
pub(crate) const LARGE_MESSAGE_BYTES: usize = 8 << 10;
/// A link remembers at most so many of those, and so many pings, for a peer that never says that it has had them.
pub(crate) const MAX_UNRECEIPTED_MESSAGES: usize = 4096;
/// Of messages larger than a part, a link has this much on its way uncut. The rest cross in parts, and let other worlds' pass.
pub(crate) const CHUNKING_THRESHOLD_BYTES: usize = 1 << 20;
pub(crate) const PART_BYTES: usize = 32 << 10;
/// A link may have this much of them on its way, and as much more as has come within this time, up to a bound.
pub(crate) const LEAST_CHUNK_WINDOW_BYTES: usize = 128 << 10;
pub(crate) const CHUNK_QUEUE_TIME: Duration = Duration::from_millis(250);
pub(crate) const MAX_CHUNK_WINDOW_BYTES: usize = 16 << 20;
/// Messages that would have to wait are dropped while this much does.
pub(crate) const MAX_WAITING_CHUNKED_BYTES: usize = 32 << 20;
/// So no sound peer has more than so many half sent, nor more bytes than those and the largest that a connection takes.
pub(crate) const MAX_PAUSED_CHUNKED_MESSAGES: usize =
    MAX_WAITING_CHUNKED_BYTES / CHUNKING_THRESHOLD_BYTES;
pub(crate) const MAX_ASSEMBLED_BYTES: usize = MAX_WAITING_CHUNKED_BYTES + (64 << 20);
/// A node keeps so many of the modules that have crossed its links, and so much of them, which is two of the largest.
pub(crate) const MAX_SHARED_MODULES: usize = 64;
pub(crate) const MAX_SHARED_MODULE_BYTES: usize = 2 * reprise_types::limits::MAX_MODULE_BYTES;
/// A replica takes no more entries while its disk owes this much.
pub(crate) const MAX_UNFLUSHED_BYTES: usize = 64 << 20;
/// The same for a full disk, if the world has enough others with room.
pub(crate) const MAX_FULL_DISK_BACKLOG_BYTES: usize = 1 << 20;
/// Entries that an executor has been given and has not yet run.
pub(crate) const MAX_UNEXECUTED_ENTRIES: u64 = 4096;
/// About the entries in one event for an executor. Its results leave between events.
pub(crate) const MAX_DELIVERY_BYTES: usize = 512;
/// A copy that is behind by fewer entries than this has been held up, and not overloaded.
pub(crate) const LEAST_SWAMPING_ENTRIES: u64 = 256;
/// For how long background work and deep pipelines yield to a voter that is behind.
pub(crate) const LONGEST_SLACK: Duration = Duration::from_secs(300);
/// On a node that is batching, a new copy replays this many entries at a time...
pub(crate) const CATCH_UP_SLICE_ENTRIES: u64 = 128;
/// ...for up to one part in this many of the grace period. All such copies together have one part in so many of a core...
pub(crate) const CATCH_UP_GRACE_DIVISOR: u32 = 2;
pub(crate) const CATCH_UP_SPACING: u32 = 2;
/// ...or in so many, for a while after a copy that serves has waited this long for its executor.
pub(crate) const STRAINED_CATCH_UP_SPACING: u32 = 10;
pub(crate) const STRAIN_MEMORY: Duration = Duration::from_secs(1);
pub(crate) const STRAINED_WAIT: Duration = Duration::from_millis(15);
/// Reads that wait for a primary. More are dropped, and time out.
pub(crate) const MAX_WAITING_READS: usize = 1 << 16;

/// A call is never charged for more than this many times its metered work.
pub(crate) const MAX_TIME_OVER_METERED: u32 = 100;
/// What each byte of arguments costs, beyond the first few. It comes to 5 MB a second.
pub(crate) const BYTE_COST: Duration = Duration::from_nanos(200);
pub(crate) const FREE_BYTES: usize = 128;
/// What an encoded call is taken to have beside its arguments. [`WAITING_CALL_BYTES`] covers it.
pub(crate) const CALL_ENVELOPE_BYTES: usize = 96;
/// A call's bytes decide its turn if they cost this many times what its time does.
pub(crate) const BULKY_CALL_FACTOR: u32 = 4;
/// A reducer is expected to take the least that it took for this many of its latest callers.
pub(crate) const COST_SAMPLES: usize = 3;
/// A light user's call that is expected to take no longer than this never waits for a turn.
pub(crate) const CHEAP_CALL: Duration = Duration::from_micros(100);
/// Any other is logged only once it would find no more than this much work ahead of it.
pub(crate) const MAX_COSTLY_BACKLOG: Duration = Duration::from_millis(1);
/// A call that takes this much longer than twice its estimate halves its account's window.
pub(crate) const SURPRISING_TIME: Duration = Duration::from_micros(500);
/// A call that takes over this many times its budget counts as a loop, even if it ends.
pub(crate) const MAX_TIME_OVER_BUDGET: u32 = 10;
/// A reducer is taken to loop for an account once it has so many times in a row.
pub(crate) const LOOPS_IN_A_ROW: u32 = 3;
/// A reducer is taken to loop for everyone once it has for this many accounts in a row.
pub(crate) const LOOPING_ACCOUNTS: usize = 9;
/// After a suspect's call has looped, its quarantine is paused for this many times as long.
pub(crate) const SHORT_LOOP_PAUSE_FACTOR: u32 = 20;
pub(crate) const LONG_LOOP_PAUSE_FACTOR: u32 = 200;
/// The longest pause of a reducer that loops for everyone, in `Tuning::max_queue_wait`.
pub(crate) const MAX_SHARED_PAUSE_QUEUE_WAITS: u32 = 2;
/// While the executor is further behind than this, accounts whose use is not light are held back...
pub(crate) const MAX_SCHEDULED_LAG: Duration = Duration::from_millis(5);
pub(crate) const LIGHT_USE: Duration = Duration::from_millis(30);
/// ...so that their work in the log shrinks by one part in this many, each time that it goes round.
pub(crate) const BACK_OFF_DIVISOR: u32 = 8;
/// The budgets that one account may have in the log and not yet run.
pub(crate) const MAX_WINDOW_US: u32 = 128_000;
pub(crate) const MAX_ISSUED_TOKEN_WINDOW_US: u32 = 1_024_000;
pub(crate) const MAX_OWNER_WINDOW_US: u32 = 8_000_000;
/// For a while after changes have stood in a voter's queue for this long, windows shrink by that part too, down to
/// this many calls.
pub(crate) const CONGESTED_WAIT: Duration = Duration::from_millis(15);
pub(crate) const CONGESTION_MEMORY: Duration = Duration::from_millis(60);
pub(crate) const LEAST_CONGESTED_WINDOW: u32 = 16;
/// Meanwhile, calls that are not cheap halve their windows, and get one part in this many of the thread.
pub(crate) const CONGESTED_SPACING: u32 = 2;
/// Use halves in this many of `Tuning::max_queue_wait`, which is also the longest pause and suspicion.
pub(crate) const HALF_LIFE_QUEUE_WAITS: u32 = 10;
/// An account that has made no call for so many half-lives is dropped.
pub(crate) const IDLE_HALF_LIVES: u32 = 10;
/// How often in one `Tuning::max_queue_wait` calls that have waited too long are looked for.
pub(crate) const SWEEPS_PER_QUEUE_WAIT: u32 = 4;
/// Timers may fill the thread up to this share, with what calls leave over...
pub(crate) const TIMERS_FILL_TO: f64 = 0.8;
/// ...as measured over this long...
pub(crate) const TIMER_SHARE_PERIOD: Duration = Duration::from_millis(50);
/// ...and always have this much, or this much if they are background work.
pub(crate) const LEAST_TIMER_SHARE: f64 = 0.5;
pub(crate) const LEAST_BACKGROUND_SHARE: f64 = 0.1;
/// While changes queue on their way to players, a backlog of timers may be cut to as little as this.
pub(crate) const LEAST_TIMER_HEADROOM: f64 = 0.25;
pub(crate) const LEAST_BACKGROUND_HEADROOM: f64 = 0.01;
/// Otherwise its share grows by this factor in each period. It starts again after a rest of this long.
pub(crate) const HEADROOM_GROWTH: f64 = 1.06;
pub(crate) const HEADROOM_MEMORY: Duration = Duration::from_secs(5);
/// Under full pressure, a world of a node that is batching logs its calls at most this often.
pub(crate) const LONGEST_ENTRY_GAP: Duration = Duration::from_millis(8);
/// Timers that keep up are fired together, at most this often, since each tick is an entry of the log.
pub(crate) const TICK_GAP: Duration = Duration::from_millis(1);
/// The time that one kind of timer may save up, and that it may owe.
pub(crate) const MAX_TICK_CREDIT: Duration = Duration::from_millis(2);
pub(crate) const MAX_TICK_DEBT: Duration = Duration::from_millis(200);
/// Its ticks that may be in the log and not yet run.
pub(crate) const MAX_TICKS_IN_FLIGHT: usize = 32;
/// The least that a throttled caller is told to wait.
pub(crate) const LEAST_RETRY_AFTER: Duration = Duration::from_millis(50);
/// The calls that wait for their turn, in one account and in all. More are dropped, and repeated.
pub(crate) const MAX_ACCOUNT_BYTES: usize = 4 << 20;
/// A gateway repeats its calls within this time of an election. A later repeat is only of a call that is slow.
pub(crate) const OVERTAKING_TIME: Duration = Duration::from_millis(200);
pub(crate) const MAX_SCHEDULED_BYTES: usize = 64 << 20;
/// What each counts there, beside its arguments.
pub(crate) const WAITING_CALL_BYTES: usize = 256;

/// However large a world is, it is saved once its log has grown by this much.
pub(crate) const MAX_SNAPSHOT_LOG_BYTES: u64 = 256 << 20;
/// Catching up is reckoned at no more than this multiple of the work to replay. A world whose thread is nearly
/// full would otherwise take snapshots without a pause, and they too cost the thread time.
pub(crate) const MAX_CATCH_UP_MULTIPLE: u32 = 2;
/// How many snapshots back a copy remembers what its log took to run.
pub(crate) const REPLAY_READINGS: usize = 64;
/// A busy world's snapshot is read back by one job for each so many bytes of its rows.
pub(crate) const CHECK_JOB_BYTES: u64 = 5 << 28;
/// A cautious rate for fetching a peer's snapshot and loading it.
pub(crate) const SNAPSHOT_FETCH_BYTES_PER_S: u64 = 50 << 20;
/// A log is held in memory, so a small world is saved at one part in this many of `Tuning::snapshot_log_bytes`...
pub(crate) const SMALL_LOG_DIVISOR: u64 = 32;
/// ...once this many of `Tuning::snapshot_replay` have passed since it was last saved.
pub(crate) const SMALL_LOG_REPLAYS: u32 = 2;
/// The items of news that all nodes together have in flight to the directory, and so ahead of a new match.
pub(crate) const FLEET_NEWS_IN_FLIGHT: usize = 384;
/// One node's part of those, however large the fleet.
pub(crate) const LEAST_NEWS_BATCH: usize = 8;
/// A batch of news takes no more items once it has this many bytes.
pub(crate) const NEWS_BATCH_BYTES: usize = 256 << 10;
/// The least time from one of a node's batches to the next.
pub(crate) const NEWS_BATCH_GAP: Duration = Duration::from_millis(10);
/// One item of so many in a batch is a sleeping world's, even while played worlds have more.
pub(crate) const SLEEPERS_NEWS_DIVISOR: usize = 4;
/// The entries that one step of trimming drops, and the pause between steps.
pub(crate) const TRIM_ENTRIES: u64 = 512;
pub(crate) const TRIM_PAUSE: Duration = Duration::from_millis(4);
/// A step that drops fewer has a shorter pause before another copy's, down to this.
pub(crate) const LEAST_TRIM_PAUSE: Duration = Duration::from_micros(100);
/// The pieces of a snapshot that one peer may have asked for and not had.
pub(crate) const PIECES_IN_FLIGHT: usize = 8;
/// The pieces that one job looks for on disk, when a transfer resumes.
pub(crate) const PIECES_SOUGHT_AT_ONCE: usize = 64;
/// How long a snapshot is kept for a peer that has stopped asking for it.
pub(crate) const SNAPSHOT_LEASE: Duration = Duration::from_secs(10);
/// How often a copy tries to take one snapshot from the archive, before it tries the one before.
pub(crate) const TRIES_PER_ARCHIVED_SNAPSHOT: usize = 3;
/// A replica gives the primary this many of its intervals to archive an entry.
pub(crate) const REPLICA_ARCHIVE_INTERVALS: u32 = 4;
/// A copy makes sure that the archive could restore its world once in this many of its rounds.
pub(crate) const ARCHIVE_ROUNDS_PER_SURVEY: u32 = 12;
/// A node writes its heartbeat to the archive once in each of its intervals, but no more often than this.
pub(crate) const LEAST_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A node whose heartbeat has gone from the archive has its copies check again after this long, and then twice as long.
pub(crate) const FIRST_ARCHIVE_RECHECK: Duration = Duration::from_secs(30);
/// A job that has waited this long for the archive raises the alarm, and so does an entry that is this late.
pub(crate) const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// How many worlds' spools are sent at once. It leaves half of the archive's threads to the copies.
pub(crate) const SPOOL_SENDING_JOBS: usize = 4;
/// How long a restarted node keeps a copy's spool back, in order to hear whether its world has been deleted.
pub(crate) const SPOOL_DIRECTORY_WAIT: Duration = Duration::from_secs(10);
/// A larger world than this is audited less often, so that its audits take no larger a share of a core.
pub(crate) const PROMPTLY_AUDITED_BYTES: u64 = 1 << 30;
/// A pass over this much takes well under a second.
pub(crate) const QUICKLY_AUDITED_BYTES: u64 = 64 << 20;
/// The rows that one job of an audit reads.
pub(crate) const AUDIT_STEP_BYTES: usize = 16 << 20;
/// The files of evidence that a copy keeps.
pub(crate) const EVIDENCE_FILES: u32 = 4;
/// A copy that has been rebuilt this often by one process has something wrong with its machine.
pub(crate) const MAX_REBUILDS: u32 = 16;

/// For how many of `Tuning::survey_interval` the fleet controller believes what a primary has said.
pub(crate) const NODE_REPORT_LIFE_ROUNDS: u32 = 3;
/// For how many a node must have been within its reach before it is asked to lead more worlds.
pub(crate) const STEADY_ROUNDS: u32 = 10;
/// That wait starts again while more of its copies than this are catching up.
pub(crate) const MAX_COPIES_BEHIND: usize = 8;
/// How many plans it may draw in one, while the directory keeps changing.
pub(crate) const PLANS_PER_ROUND: u32 = 4;
/// It draws those early plans only in a fleet of up to this many worlds, or while moves are waiting.
pub(crate) const PROMPTLY_PLANNED_WORLDS: usize = 1000;
/// For how many rounds it waits for the directory to show a plan's orders, before it draws the next all the same.
pub(crate) const UNLISTED_ORDER_ROUNDS: u32 = 4;
/// A played world that is no match is left where it was made for only one part in this many of `Tuning::settling_time`.
pub(crate) const SETTLING_DIVISOR: u32 = 4;
/// A played world's primary asks for a missing copy once in this many of `Tuning::peer_timeout`.
pub(crate) const HURRY_TIMEOUTS: u32 = 3;
/// A world without players is in play for this long after its last use.
pub(crate) const RECENT_USE: Duration = Duration::from_secs(10);
/// A starting node looks for a world's last use in so many of its last entries, but for those that are larger than this.
pub(crate) const SEARCHED_ENTRIES: usize = 256;
pub(crate) const LARGEST_SEARCHED_ENTRY_BYTES: usize = 64 << 10;
/// A starting copy counts for 1 in `Tuning::start_budget`, and 1 more for so many entries of its log, up to this much.
pub(crate) const ENTRIES_PER_START_COST: u64 = 128;
pub(crate) const MOST_START_COST: u64 = 4;
/// For how many grace periods it would rather not give a world to a node whose copy of it was stuck.
pub(crate) const SHUNNED_GRACES: u32 = 20;
/// One step of a rebuild is given the time to go through the whole world at this rate.
pub(crate) const SLOWEST_BYTES_PER_S: u64 = 10 << 20;
/// A copy whose snapshots have failed to load again so many times is taken to have given up.
pub(crate) const HOPELESS_LOADS: u32 = 3;
/// So is one that has fallen behind and skipped to a snapshot so many times, without ever serving.
pub(crate) const HOPELESS_SKIPS: u32 = 3;
/// Over about how many rounds a world's work is averaged.
pub(crate) const WEIGHT_SMOOTHING_ROUNDS: u64 = 120;
/// A copy is heavy if it has this many bytes of rows...
pub(crate) const HEAVY_BYTES: u64 = 512 << 20;
/// ...or has worked at this rate in one of its last so many rounds.
pub(crate) const HEAVY_WORK_US_PER_S: u64 = 100_000;
pub(crate) const HEAVY_ROUNDS: u32 = 60;

/// The longest pause between two steps of a snapshot or an audit.
pub(crate) const MAX_REST: Duration = Duration::from_secs(2);

/// How long founders whose folders are all empty wait for a call from a node that has the cluster's data,
/// before they found a new one. Such a node dials more often than this.
pub(crate) const FOUNDING_GRACE: Duration = Duration::from_millis(500);

/// A retired node is called in at most one of this many turns, each as long as `node_lost`.
pub(crate) const LEAST_TURNS_PER_CALL: usize = 4;

/// How many shards of an archived snapshot one job loads, before the archive's other work gets a turn.
pub(crate) const ARCHIVED_SHARDS_PER_JOB: usize = 8;

/// A node with more copies than this measures its memory less often, so that this takes a fixed share of its time.
pub(crate) const COPIES_MEASURED_PER_RETRY: usize = 256;
/// What a copy takes, however empty and idle its world.
pub(crate) const COPY_BYTES: u64 = 2 << 20;
/// Failed timers are in a snapshot's header, which is encoded and read back whole. That takes this many more copies.
pub(crate) const FAILED_TIMER_COPIES: u64 = 3;
/// So much of what its copies take beside their rows is in what is allowed for the node itself.
pub(crate) const FREE_OVERHEAD_BYTES: u64 = 128 << 20;
/// With less left than this, a world that has indexes of visible rows is capped ahead of need. It is what the
/// largest import may take, with the reserve for those indexes.
pub(crate) const CAP_AHEAD_FREE_BYTES: u64 = 512 << 20;
/// How often that cap is worked out again. What a node says of its memory is never so old.
pub(crate) const CAP_AHEAD_INTERVAL: Duration = Duration::from_millis(500);
/// An upgrade that is short of memory waits for this many `Tuning::peer_timeout`s, and its room is counted again.
pub(crate) const RECOUNT_TIMEOUTS: u32 = 8;
/// The imports that wait in a node's worlds have one part in this many of its memory.
pub(crate) const MEMORY_PER_WAITING_IMPORT_BYTE: u64 = 4;
/// A ping names so many of the callers who have taken their share of that.
pub(crate) const MAX_CROWDING_CALLERS: usize = 256;
/// A node lends receipts no more than one part in this many of what its worlds leave free...
pub(crate) const FREE_BYTES_PER_RECEIPT_BYTE: u64 = 4;
/// ...and one world, at a time, one part in this many of what is left of that, unless it is less than the next.
pub(crate) const SPARE_BYTES_PER_LENT_BYTE: u64 = 4;
pub(crate) const LEAST_LOAN_BYTES: u64 = 1 << 20;
/// A world whose receipts weigh less than this is far from filling even the least room.
pub(crate) const LEAST_BORROWING_BYTES: u64 = 16 << 20;

/// The parcels for one world that may await their receipts.
pub(crate) const MAX_PARCELS_IN_FLIGHT: usize = 16;
/// The worlds and hosts that one pass over an outbox attends to.
pub(crate) const MAX_PASS_DESTINATIONS: usize = 128;
/// The time between passes while there are more.
pub(crate) const CROWDED_PASS_GAP: Duration = Duration::from_millis(4);
/// The senders that a primary may owe a receipt.
pub(crate) const MAX_OWED_RECEIPTS: usize = 4096;
/// How long a node keeps its links to a receiver, and remembers its primary, after the last message.
pub(crate) const CHANNEL_LINGER: Duration = Duration::from_secs(30);
/// How long the directory's executor may stand still before its node hands over the worlds that have messages to send.
pub(crate) const STUCK_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(10);
/// A world's HTTP calls that may be under way.
pub(crate) const MAX_CALLS_PER_WORLD: usize = 128;
/// The same, to one host.
pub(crate) const MAX_CALLS_PER_HOST: usize = 32;
/// The wait after an HTTP call's first failure. It doubles with each.
pub(crate) const FIRST_CALL_BACKOFF: Duration = Duration::from_millis(250);
/// The longest of those waits.
pub(crate) const MAX_CALL_BACKOFF: Duration = Duration::from_secs(300);
/// A copy that is within so many entries of the commit attests at once, if an outbox waits for that.
pub(crate) const PROMPT_ATTESTER_LAG: u64 = 64;
/// A world refuses one parcel in this time from the worlds that it does not accept. The rest are sent again.
pub(crate) const STRANGER_INTERVAL: Duration = Duration::from_millis(50);
/// For how long after a world last had news its inputs get a round in their own entry.
pub(crate) const EAGER_ROUNDS_FOR: Duration = Duration::from_millis(100);
/// The least time between two such rounds.
pub(crate) const EAGER_ROUND_GAP: Duration = Duration::from_micros(500);
/// How many of them may be open.
pub(crate) const MAX_EAGER_ROUNDS: usize = 10;
/// The same with those that are known to be needed. An executor remembers 16, and the usual rounds need room.
pub(crate) const MAX_PROMPT_ROUNDS: usize = 12;

/// The messages that a node which only follows the directory is sent at once, before the rest go in batches.
pub(crate) const DIRECTORY_BURST_MESSAGES: u32 = 16;

/// The directory's runs of deleted worlds that a node joins to its own as it forgets a world.
pub(crate) const RUNS_PER_DELETION: usize = 64;
/// The matches that one copy of a template may be getting its rows ready for. Any more ask again.
pub(crate) const MAX_TEMPLATE_LOANS: usize = 32;

/// What a copy takes while it is asleep.
pub(crate) const SLEEPING_COPY_BYTES: u64 = 48 << 10;
/// A copy wakes after about this long even so, to check its archive and drop what that need no longer keep.
pub(crate) const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);
/// A node wakes one copy in each such time after a restart, or when the cluster's revision rises.
pub(crate) const UPKEEP_WAKE_GAP: Duration = Duration::from_millis(20);
/// After a restart, a node begins one job in each such time to check a sleeping copy's snapshot...
pub(crate) const SNAPSHOT_CHECK_GAP: Duration = Duration::from_micros(500);
/// ...unless so many are under way.
pub(crate) const MAX_SNAPSHOT_CHECKS: usize = 8;
/// The parts of a snapshot that one of them reads.
pub(crate) const SNAPSHOT_CHECK_PARTS: u32 = 4;
/// The parcels that a waking copy keeps until it can take them. Any more are sent again.
pub(crate) const MAX_WAKING_MAIL: usize = 16;
/// A waking copy is expected to load its rows at least this fast.
pub(crate) const WAKING_BYTES_PER_S: u64 = 256 << 20;
/// The attestations that a primary keeps until it has compared them with its own.
pub(crate) const MAX_HEARD_ATTESTATIONS: usize = 32;
/// However busy a world is, one input with outcomes is logged in each such time without waiting for its turn.
pub(crate) const UNSCHEDULED_OUTCOME_INTERVAL: Duration = Duration::from_millis(100);

/// How soon a node knocks at the address of a peer that has gone out of reach, and how soon again.
pub(crate) const LEAST_KNOCK_INTERVAL: Duration = Duration::from_millis(500);
/// Knocks wait in a paused process's queue of connections, so they grow this seldom.
pub(crate) const MOST_KNOCK_INTERVAL: Duration = Duration::from_secs(5);
/// How much of a node's memory rows may take, if a world that was awake could otherwise not be loaded again.
pub(crate) const MOST_LOADED_PERCENT: u64 = 90;
/// Rows that a copy has dropped count for this long, in which a job frees them and the heap gives their pages back.
pub(crate) const FREEING_TIME: Duration = Duration::from_secs(2);

/// How long a deletion waits for a restarted copy to replay the ended world, so that its senders learn what it took.
pub(crate) const FINAL_REPLAY_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a founder that has just started waits for a later one to dial it, before it dials too.
pub(crate) const FOUNDER_DIAL_WAIT: Duration = Duration::from_secs(3);

/// How often the directory's primary files the matches that have ended, and looks for those that expire.
pub(crate) const MATCH_FILING_INTERVAL: Duration = Duration::from_secs(60);
/// The expiry of a whole list is one call to the directory.
pub(crate) const MATCHES_PER_LIST: usize = 4096;
/// How many jobs remove their archives at once, and how many each removes.
pub(crate) const ERASING_JOBS: usize = 6;
pub(crate) const MATCHES_PER_ERASING_JOB: usize = 4;

/// The disk of a node that is short of processor time gets this many of `Tuning::disk_stall`.
pub(crate) const LATE_DISK_FACTOR: u32 = 4;
/// What a player's socket and views cost each of its world's three nodes, on average, beside the reducers that it calls.
pub(crate) const PLAYER_WORK_US_PER_S: u64 = 130;
/// A link that no played world needs is pinged this often in `Tuning::node_lost`...
pub(crate) const SLOW_PINGS_PER_NODE_LOST: u32 = 10;
/// ...and promptly once its peer's ping is late by this many of `Tuning::ping_interval`.
pub(crate) const OVERDUE_PINGS: u32 = 2;
/// A link's round trip is the least of so many pings in a row.
pub(crate) const PINGS_PER_PERIOD: u32 = 5;
/// A queue that is long drops packets, and TCP waits ever longer to send one again. So a link may be silent for this
/// many times as long as its pings queue, beside `Tuning::peer_timeout`.
pub(crate) const QUEUES_PER_TIMEOUT: u32 = 6;
/// How soon a long round trip stops counting towards that.
pub(crate) const ROUND_TRIP_HALF_LIFE: Duration = Duration::from_millis(100);
/// And a wait for every link at once, after which they come back one by one.
pub(crate) const COMMON_WAIT_HALF_LIFE: Duration = Duration::from_millis(150);
/// A queue that never empties is taken for a longer path, by one part in this many of the time that it has stood.
pub(crate) const PATH_DRIFT_DIVISOR: u32 = 1000;
/// The bounds on the time between two writes to a watcher, while the network is full.
pub(crate) const LEAST_WRITE_SPACING: Duration = Duration::from_millis(50);
pub(crate) const MAX_WRITE_SPACING: Duration = Duration::from_millis(500);
/// It is at least this many times the queue. One that has grown long at once means that much has to go.
pub(crate) const SPACING_PER_QUEUE: u32 = 2;
/// It shuts newcomers out only for a queue that has stood for so many periods. A peer's pause is over sooner.
pub(crate) const LASTING_QUEUE_PERIODS: u32 = 4;
/// A node that has met its limit twice keeps to this share of the writes that it was then making...
pub(crate) const WRITE_LIMIT_SHARE: f64 = 0.8;
/// ...for the first of these times. That doubles whenever it meets the limit again, up to the second.
pub(crate) const LIMIT_MEMORY: (Duration, Duration) =
    (Duration::from_secs(10), Duration::from_secs(40));
/// While there is no queue, it shrinks at the rate that would end it in this time, and so by half in 2 s.
pub(crate) const SPACING_DECAY_TIME: Duration = Duration::from_secs(3);
/// Writes to a peer are spaced by one part in this many of that. A call waits for up to four of them.
pub(crate) const PEER_SPACING_DIVISOR: u32 = 40;
