//! The bounds that a world applies as it executes. They decide outcomes, so changing one
//! changes what a replay does.

use std::time::Duration;

/// A transaction that does more work than this has its [`Cost`](crate::Cost) reported.
pub const NOTABLE_WORK_US: u32 = 100;
/// A timer that loops or breeds pauses its reducer's timers for this many times its work.
pub const TIMER_PAUSE_FACTOR: u64 = 50;

/// The most work that one step of an upgrade can be told to do.
pub const MAX_SLICE_US: u32 = 10_000;
/// A migration function's budget grows with its row.
pub(crate) const FUNCTION_US_PER_KIB: u32 = 64;
/// An upgrade fails if its functions take more than this to convert what one input has changed...
pub(crate) const FOLLOW_US: u64 = 1_000_000;
pub(crate) const FOLLOW_US_PER_CHANGE: u64 = 100;
/// ...or as soon as its tables are this far over the quota. They may be a little over for a moment,
/// when rows move from one table to another.
pub(crate) const FOLLOW_SLACK_BYTES: u64 = 32 << 20;

/// Indexes count towards the quota beyond this much, which any world may have as it has its module.
pub const FREE_INDEX_BYTES: u64 = 1 << 20;
/// Timers and disconnects may take a world past its quota by one part in this many.
pub const QUOTA_LEEWAY_DIVISOR: u64 = 8;
/// Players' writes may take an upgrade's drafts this far past their room, until its next step.
pub(crate) const DRAFT_LEEWAY_BYTES: u64 = 1 << 20;

/// Sessions in a world, including those that linger only for their receipts.
pub const MAX_SESSIONS: usize = 1 << 20;
/// A restore may bring a session for each so many bytes of the quota, or this many if that is more.
pub(crate) const RESTORED_SESSION_BYTES: u64 = 1 << 10;
pub(crate) const LEAST_RESTORED_SESSIONS: u64 = 1 << 14;
/// The values and messages in one session's receipts. The call that crosses this is the last.
pub const MAX_SESSION_RECEIPT_BYTES: usize = 4 << 20;
/// The room for the sessions of each kind of caller, with their receipts. Once those that have no
/// connection take twice this, no more are opened.
pub const SESSION_ROOM_BYTES: u64 = 256 << 20;
/// What a session weighs with no receipts, and what each weighs beside its value or its message.
pub(crate) const SESSION_BYTES: u64 = 512;
pub(crate) const SESSION_RECEIPT_BYTES: u64 = 128;
/// However full the room is, a session whose receipts weigh less than this may make a call...
pub(crate) const FEW_SESSION_RECEIPT_BYTES: u64 = 2 << 10;
/// ...and a caller who has left less than this behind is within their share.
pub(crate) const FEW_ABANDONED_BYTES: u64 = 256 << 10;
/// The receipts of all keyed requests together may take a part of the world's quota, within these.
/// Before revision 5 it was the whole.
pub const MAX_KEYED_RECEIPT_BYTES: u64 = 2 << 30;
pub(crate) const LEAST_KEYED_RECEIPT_BYTES: u64 = 128 << 20;
pub(crate) const QUOTA_PER_KEYED_RECEIPT_BYTE: u64 = 16;
/// Guests together may take half of that room, but no more than this.
pub(crate) const MAX_GUEST_RECEIPT_BYTES: u64 = 256 << 20;
/// What a keyed receipt weighs beside its row: mostly its entry in the index of expiries.
pub(crate) const KEYED_RECEIPT_BYTES: u64 = 64;
/// Retained receipts have a room of their own, which is this many times smaller, and this large even on full nodes.
pub(crate) const ROOM_PER_RETAINED_BYTE: u64 = 2;
pub(crate) const LEAST_RETAINED_BYTES: u64 = 4 << 20;
/// What one weighs beside its row: its entries in the index of expiries, and in its caller's order.
pub(crate) const RETAINED_RECEIPT_BYTES: u64 = 128;
/// The fingerprints of undated keys may take all of that room but one part in this many.
pub(crate) const ROOM_PER_WHOLE_RECEIPT_BYTE: u64 = 8;
/// When they have, new undated keys are refused to each caller who holds one part in this many of the whole receipts.
pub(crate) const BUSY_CALLER_DIVISOR: u64 = 16;
/// They are refused to everyone once the fingerprints weigh this many times the room.
pub(crate) const MAX_FINGERPRINT_ROOMS: u64 = 2;
/// Dated keys leave fingerprints only while those take less than one part in this many of the room.
pub(crate) const ROOM_PER_DATED_FINGERPRINT_BYTE: u64 = 2;
/// The span of a generation of fingerprints. A longer one has fewer pages to read, and holds its room for longer.
pub(crate) const FINGERPRINT_GENERATION: Duration = Duration::from_secs(3 * 3600);
/// A day has nine generations. A restore adds those of another day.
pub(crate) const MAX_FINGERPRINT_GENERATIONS: usize = 1024;
/// A page with more fingerprints than this is split.
pub(crate) const MAX_PAGE_FINGERPRINTS: usize = 128;
/// The tokens of earlier releases whose names a world keeps. No cluster had more.
pub(crate) const MAX_TOKEN_NAMES: usize = 4096;
/// The horizon that follows a day behind the newest keys moves in steps of this, so that few calls write it.
pub const HORIZON_STEP: Duration = Duration::from_secs(3600);
/// No more than this of a gap between ticks counts towards a retained receipt's day, which is this much longer.
pub const MAX_COUNTED_GAP: Duration = Duration::from_secs(3600);
/// A tick's time is noted for that purpose only once this has passed, so that few ticks write it.
pub const TICK_NOTE_INTERVAL: Duration = Duration::from_secs(60);
/// How often a world warns that it is dropping an administrator's undated keys early.
pub(crate) const RETENTION_WARNING_INTERVAL: Duration = Duration::from_secs(3600);
/// A loan is only for results and messages of up to this size, whose receipts are as a rule no larger than the next.
pub(crate) const SMALL_RESULT_BYTES: usize = 256;
pub(crate) const SMALL_RECEIPT_BYTES: usize = 512;
/// The calls without a key that one receipt has a bit for.
pub(crate) const UNKEYED_CALLS_PER_RECEIPT: u128 = 512;
/// A player's may take one part in this many of the room that is left, or this much if that is more.
pub(crate) const PLAYER_RECEIPTS_DIVISOR: u64 = 16;
pub(crate) const FEW_RECEIPT_BYTES: u64 = 16 << 10;
/// The message of a refusal that is kept in a receipt.
pub const MAX_REFUSAL_BYTES: usize = 4 << 10;
/// The longest type, encoded, that a keyed receipt keeps beside its result.
pub const MAX_KEPT_TYPE_BYTES: usize = 1 << 10;
/// Receipts expire on a multiple of this, so that a steady stream of them needs few ticks.
pub const EXPIRY_STEP: Duration = Duration::from_secs(1);

/// A table with more timers due than this lets a game's tick pass.
pub const MAX_ORDERED_TIMERS: usize = 1024;
/// Timers that one tick fires, and also sessions that it moves on.
pub const MAX_TICK_STEPS: u32 = 256;
/// A tick starts no more timers once they have done this much work, and the same for disconnects.
pub const MAX_TICK_WORK_US: u32 = 1_000;
/// A timer's work is at least a microsecond for each so many bytes that it gives out, its own row included.
pub(crate) const TIMER_BYTES_PER_US: usize = 1_000;
/// Keyed receipts that one tick drops.
pub const MAX_TICK_EXPIRED_KEYS: usize = 1024;

/// What a world's failed timers may weigh before the next one pushes others out: a part of its quota, within these
/// bounds. Each weighs its row, its error and a little more. Before revision 7 every world has the least.
pub const LEAST_FAILED_TIMER_BYTES: u64 = 16 << 20;
/// The room of a world whose quota is a GiB or more.
pub const MAX_FAILED_TIMER_BYTES: u64 = 64 << 20;
pub(crate) const QUOTA_PER_FAILED_TIMER_BYTE: u64 = 16;
/// However small they are, since an upgrade converts them all in one step. The least room never held more.
pub(crate) const MAX_FAILED_TIMERS: u64 = LEAST_FAILED_TIMER_BYTES / FAILED_TIMER_BYTES;
/// A burst may go beyond that room, into the quota that the game leaves free, up to these bounds. Each snapshot writes
/// the failed timers whole, and an upgrade converts them in one step.
pub const MAX_BURST_TIMER_BYTES: u64 = 256 << 20;
/// The most failed timers that a burst may leave.
pub const MAX_BURST_TIMERS: u64 = 500_000;
/// A failed timer is part of a burst for this long. A game that fails timers by habit thus keeps only a day's worth.
pub const TIMER_BURST_DURATION: Duration = Duration::from_secs(24 * 3600);
/// An upgrade pushes none out, and may take them this far past the largest room as it converts their rows.
pub(crate) const CONVERTED_TIMER_LEEWAY_BYTES: u64 = 16 << 20;
/// A restore may bring this much more than the largest room, which is more than any world can have kept.
pub(crate) const RESTORED_TIMER_LEEWAY_BYTES: u64 = 48 << 20;
/// A template's failed timers cross to a match in the same message as its rows, and stay behind if they weigh more.
pub(crate) const MAX_TEMPLATE_TIMER_BYTES: u64 = 33 << 20;
/// What a failed timer weighs beside its encoding.
pub(crate) const FAILED_TIMER_BYTES: u64 = 192;
/// What each table of failed timers weighs beside its columns. Some work visits them all, and this keeps them few.
pub(crate) const TIMER_FORM_BYTES: u64 = 4 << 10;
/// How much of a failed timer's error is kept.
pub const MAX_TIMER_MESSAGE_BYTES: usize = 512;

/// A timer repeats no faster than this, whatever its row says.
pub const MIN_TIMER_PERIOD: Duration = Duration::from_millis(1);
/// A repeating timer that is no later than this fires for every period that it missed, so that a
/// failover loses none. One that is later fires once and skips the rest.
pub const MAX_TIMER_CATCH_UP: Duration = Duration::from_secs(1);

/// The highest position that a restored world opens at, which JSON can still count on from.
pub const MAX_LEAP_POSITION: i64 = 1 << 52;
/// The owner is believed further, and so can restore a world that has gone on from there.
pub const MAX_OWNERS_POSITION: u64 = 3 << 51;
/// How far a history may have gone beyond the last position that is known of it: half an hour of a busy
/// world. It matters only if the calendars have gone back, and the time overtakes it in about a minute.
pub const UNKNOWN_POSITIONS: u64 = 1 << 26;
/// How far a session's id may be beyond the position at which it was opened. It is far below any leap.
pub const MAX_SESSION_OFFSET: u64 = 1 << 34;
/// Only a leap takes a world beyond this position.
pub const MAX_COUNTED_POSITION: u64 = 1 << 40;
/// The rows that an import may look through for those that it leaves out.
pub const MAX_REPLACED_ROWS: u64 = 100_000;
/// A large import may look through this many for each of its own.
pub const REPLACED_ROWS_PER_ROW: u64 = 4;
/// What the rows that an import replaces or deletes may weigh.
pub const MAX_REPLACED_BYTES: u64 = 256 << 20;
/// What the parts of an import may weigh together, unless that grows with the nodes' memory. Its transaction holds each row several times over.
pub const MAX_STAGED_BYTES: u64 = 256 << 20;
/// One caller's imports that wait in a world may weigh as much as so many of the largest, and be so many.
pub(crate) const FULL_STAGED_IMPORTS: u64 = 4;
pub(crate) const MAX_STAGED_IMPORTS: usize = 256;
/// What each row, and each part, weighs beside the rows' own bytes.
pub(crate) const STAGED_ROW_BYTES: u64 = 64;
pub(crate) const STAGED_PART_BYTES: u64 = 4 << 10;
/// A part is kept in pieces of this size, since it may be larger than a row.
pub(crate) const STAGED_PIECE_BYTES: usize = 64 << 10;
/// The encoded columns that an import may carry.
pub(crate) const MAX_DESCRIBED_BYTES: usize = 4 << 10;
/// A part of a batch ends with the input, or the timer, that takes its output past this. It decides
/// no outcome.
pub const MAX_PART_BYTES: usize = 4 << 20;

/// What a world keeps of the forms that its reducers have had, encoded.
pub(crate) const MAX_FORMER_BYTES: usize = 256 << 10;
/// How many of those one call is held against. With more, it is taken to fit.
pub(crate) const MAX_FORMS_TRIED: usize = 16;
/// What a buffer for one row may keep between transactions.
pub(crate) const MAX_IDLE_ROW_BYTES: usize = 1024;
/// A timer's rows are brought into the cache no sooner than this, or they would be gone again before it fires.
pub(crate) const TIMERS_WARMED_AHEAD: Duration = Duration::from_millis(2);
/// How long an upgrade that drops a table or changes its keys waits for the jobs that are part way through it.
pub const MAX_WAIT_FOR_JOBS: Duration = Duration::from_secs(300);
/// How often it looks at them meanwhile.
pub const JOB_LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How long the last of them, if it repeats, leaves for the switch before it begins again.
pub(crate) const JOB_REST: Duration = Duration::from_millis(500);

/// The rows that an administrator's SQL may look through. Large rows and long conditions count for more.
pub const MAX_WRITE_SEARCH: usize = 1_000_000;
/// The rows that it may change.
pub const MAX_WRITTEN_ROWS: usize = 100_000;
/// What those may weigh, before and after together.
pub const MAX_WRITTEN_BYTES: usize = 64 << 20;

/// What a world's outbox may weigh.
pub const MAX_OUTBOX_BYTES: u64 = 16 << 20;
/// What it can come to if the outcome of every request fails, since each then gains an error and an outcome that is at
/// most twice as long. A longer outcome is kept only while the outbox is not full.
pub(crate) const MAX_FAILED_OUTBOX_BYTES: u64 =
    2 * MAX_OUTBOX_BYTES + MAX_OUTBOX_BYTES / OUTGOING_OVERHEAD_BYTES * 3 * MAX_REASON_BYTES as u64;
/// What the requests for one world or host may weigh.
pub const MAX_QUEUE_BYTES: u64 = 4 << 20;
/// An outbox may take one part in this many of its world's quota.
pub(crate) const QUOTA_PER_OUTBOX_BYTE: u64 = 4;
/// The outbox, the inboxes and the settings count towards the quota beyond this much. So even a full world can
/// send its players elsewhere.
pub const FREE_OUTSIDE_BYTES: u64 = 256 << 10;
/// A world remembers one sender that it does not accept for each so many bytes of its quota, and a few more.
pub(crate) const QUOTA_PER_STRANGER_BYTES: u64 = 64 << 10;
pub(crate) const LEAST_STRANGERS: u64 = 64;
/// What an inbox, a setting or the id of a webhook weighs beyond its own bytes.
pub(crate) const MAP_ENTRY_OVERHEAD_BYTES: u64 = 128;
/// An input runs no further outcome reducer once those that it has run have done this much metered work.
pub const OUTCOME_WORK_PER_INPUT_US: u32 = 4_000;
/// For how long after a `Route` the new messages to that world are bound as they are made.
pub const ROUTE_LIFETIME: Duration = Duration::from_millis(500);
/// The routes that a world keeps.
pub(crate) const MAX_ROUTES: usize = 256;
/// What a request weighs beyond its own bytes.
pub(crate) const OUTGOING_OVERHEAD_BYTES: u64 = 256;
/// The outcome reducers that one input runs. The primary logs it again for the rest.
pub const MAX_OUTCOMES_PER_INPUT: usize = 64;
/// The runs of refusals that an inbox keeps. It takes no more messages until its sender has heard of them.
pub(crate) const MAX_EXCEPTIONS: usize = 32;
/// The reason that an outcome gives is cut to this.
pub(crate) const MAX_REASON_BYTES: usize = 512;
/// The senders whose inboxes a world keeps.
pub(crate) const MAX_CORRESPONDENTS: usize = 1 << 15;
/// A world's settings, secrets, accepted senders and webhooks together.
pub(crate) const MAX_SETTINGS: usize = 256;
/// One of those, with its name.
pub const MAX_SETTING_BYTES: usize = 8 << 10;
/// How long a webhook's id is remembered. Providers retry for up to three days.
pub(crate) const DELIVERY_LIFETIME: Duration = Duration::from_secs(4 * 24 * 3600);
/// A world keeps one mark for so much of the cluster's steady time, in which that lifetime is counted.
pub(crate) const STEADY_MARK_INTERVAL: Duration = Duration::from_secs(3600);
/// At revision 7, and while there was room, an id was remembered until this many gaps of [`MAX_COUNTED_GAP`] or more lie between it and
/// the present. That is four days, with a few to spare for leaps.
pub(crate) const DELIVERY_LIFETIME_GAPS: usize = 100;
/// There is such room only while the ids take no more than one part in this many of the quota.
pub(crate) const QUOTA_PER_OLD_DELIVERY_BYTE: u64 = 64;
/// How many of those ids a world remembers. It refuses more, and the provider tries again.
pub(crate) const MAX_DELIVERIES: usize = 200_000;
/// The same, until any has aged. A restore begins the days of up to that many again, and as many may come meanwhile.
pub(crate) const MAX_UNAGED_DELIVERIES: usize = 2 * MAX_DELIVERIES;
/// The messages that go in one input of their receiver.
pub(crate) const MAX_PARCEL_MESSAGES: usize = 32;
/// A parcel ends with the message that takes it past this.
pub(crate) const MAX_PARCEL_BYTES: usize = 16 << 10;
/// The senders that a world refuses because it does not accept them. The messages of any more wait.
pub(crate) const MAX_STRANGERS: u32 = 4096;

/// What a deleted world's final receipts may take in the directory. They must fit in one call's arguments. That is enough
/// for every inbox that a world keeps, unless thousands of them hold many runs of refusals.
pub const MAX_FINAL_RECEIPTS_BYTES: usize = reprise_types::limits::MAX_ARGUMENT_BYTES - (1 << 10);
/// How much of that is left for all but the streams.
pub(crate) const FINAL_RECEIPTS_HEADER_BYTES: usize = 32;
/// The mark of an unfinished restore, which does not count towards the limit on settings.
pub(crate) const MAX_RESTORE_MARK_BYTES: usize = 256;

/// The earlier worlds that a restored one remembers coming from.
pub(crate) const MAX_ANCESTORS: usize = 256;

/// The most lookups that a scout reports for one batch. What more would fetch does not fit in a core's cache.
pub(crate) const MAX_SCOUTED_LOOKUPS: usize = 4096;
/// A scout passes over a reducer once this many of its calls in a row have read little.
pub(crate) const SCOUTED_TRIALS: usize = 3;

/// What a transaction is told if it would take the world past its cap.
pub const NO_ROOM: &str = "a node that holds this world is nearly full, so the world cannot grow; delete some rows or \
                           worlds, or add a node";
