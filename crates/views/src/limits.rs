//! The bounds on a view actor's memory and work. Those that are worth changing are in `Tuning`.

use std::time::Duration;

/// A mirror may take one part in this many of the size of the world's rows...
pub(crate) const MIRROR_DIVISOR: usize = 16;
/// ...up to this, which any may take for a while after it has started again...
pub(crate) const MAX_MIRROR_BYTES: usize = 128 << 20;
/// ...so that a small, busy world does not keep copying its leaves.
pub(crate) const MIRROR_RESTART_GAP: Duration = Duration::from_secs(1);
/// While the node is batching, a mirror that takes less than this lasts this much longer.
pub(crate) const SMALL_MIRROR_BYTES: usize = 4 << 20;
pub(crate) const SMALL_MIRROR_LIFETIME: Duration = Duration::from_secs(7);

/// All of a node's live queries have one part in this many of its memory...
pub(crate) const FEED_ROOM_DIVISOR: u64 = 8;
/// ...within these bounds.
pub(crate) const FEED_ROOM_BYTES: (u64, u64) = (256 << 20, 1 << 30);
/// As much again, or one part in this many if that is more, is kept for small views, accounts and a reserve.
pub(crate) const MODEST_FEED_ROOM_DIVISOR: u64 = 16;
/// One share may hold one part in this many of what is free in the reserve.
pub(crate) const RESERVE_SHARE_DIVISOR: usize = 128;

/// The changes of view that are taken before other mail is read, in rows' worth of work...
pub(crate) const LAP_ROWS: usize = 8000;
/// ...where none counts as less than this, since it has rows to read too.
pub(crate) const LEAST_VIEW_ROWS: usize = 250;
/// While views wait to be resumed, a lap makes up for one in each such time since the last, up to so many.
pub(crate) const RESUMING_LAP_GAP: Duration = Duration::from_millis(1);
pub(crate) const MAX_RESUMING_LAPS: usize = 16;
/// This much of a query's plan counts as a row in that.
pub(crate) const PLAN_BYTES_PER_ROW: usize = 256;
/// The feeds of one view that are closed at once, by their memory. A thousand ordinary ones take less.
pub(crate) const CLOSED_BYTES_PER_SLICE: usize = 4 << 20;
/// When to ask again for a view that the rows do not allow for now.
pub(crate) const UNLOADABLE_VIEW_WAIT: Duration = Duration::from_secs(2);
/// The changes that may pile up for one change of view while its rows are read.
pub(crate) const MAX_LOAD_BACKLOG_BYTES: usize = 8 << 20;

/// The recent changes that it keeps, so that clients can resume their views.
pub(crate) const MAX_HISTORY_BYTES: usize = 32 << 20;
/// A smaller world's view actors together keep only as much as its rows weigh, or this...
pub(crate) const LEAST_HISTORY_BYTES: usize = 1 << 20;
/// ...and on a node that is batching, one part in this many of that weight, or this...
pub(crate) const BATCHING_HISTORY_DIVISOR: usize = 8;
pub(crate) const LEAST_BATCHING_HISTORY_BYTES: usize = 256 << 10;
/// ...and on a node that is short of memory, this...
pub(crate) const CRAMPED_HISTORY_BYTES: usize = 32 << 10;
/// ...of the changes that are older than this, which is longer than a failover.
pub(crate) const FRESH_HISTORY: Duration = Duration::from_secs(3);
/// How often that is seen to, while the world changes.
pub(crate) const AGEING_INTERVAL: Duration = Duration::from_millis(500);
/// A world with this many bytes of changes in that time, for each of `Tuning::inline_rows`, has them recorded by jobs...
pub(crate) const RECORDED_BYTES_PER_INLINE_ROW: usize = 512;
/// ...unless this many times as much is waiting.
pub(crate) const LATE_RECORDING_FACTOR: usize = 4;
/// A world that changes has buffers, a log and pages that the allocator keeps. They were measured at about this...
pub(crate) const BUFFER_BYTES_PER_HISTORY_BYTE: usize = 5;
/// ...and beyond this they are in what is allowed for its rows.
pub(crate) const MAX_BUFFER_BYTES: usize = 12 << 20;
/// A resume may read this many times what a query may on an actor's own thread, since a player in
/// a crowd misses thousands of changes in a second.
pub(crate) const RESUME_ROWS_FACTOR: usize = 25;
/// A client that vouches for its rows gets only this many times. It loses no event if its rows are read
/// again, and in a crowd that is less work than going through all that they have missed.
pub(crate) const VOUCHED_RESUME_ROWS_FACTOR: usize = 2;
/// A view that has to be loaded counts as this many more in its round, unless a job does that.
pub(crate) const RESUMES_PER_LOAD: usize = 16;
/// Any more than this in one turn are loaded by jobs, while there is room for those.
pub(crate) const INLINE_RELOADS_PER_TURN: usize = 2;
/// The views that jobs load for one lane at once. Others wait their turn.
pub(crate) const MAX_LOAD_JOBS: usize = 96;
/// Views that wait to be resumed. More are reloaded.
pub(crate) const MAX_WAITING_RESUMES: usize = 1 << 15;
/// A view that holds a reply up goes ahead of this many others at most.
pub(crate) const MAX_OVERTAKEN_VIEWS: u64 = 4096;
/// The views that are resumed from one frozen state, and by one job.
pub(crate) const RESUMES_PER_ROUND: usize = 256;
pub(crate) const RESUMES_PER_JOB: usize = 8;
/// A large view counts as one more in its round for each this many rows that opening it is worth.
pub(crate) const ROWS_PER_RESUME: usize = 1000;

/// The work of checking the feeds' own state that is done at once, in comparisons...
pub(crate) const FEED_AUDIT_SLICE: isize = 10_000;
/// ...and that the passing of time earns, while the world changes.
pub(crate) const FEED_AUDIT_WORK_PER_MS: isize = 100;
/// All of a node's view actors together earn this many times that, however many worlds it has.
pub(crate) const FEED_AUDIT_WORLDS: isize = 2;
/// What an audit of every feed checks between two looks at the mail. A busy world's replies wait for that.
pub(crate) const FEED_AUDIT_TURN: isize = 1500;

/// What watchers cost is added up over this long before any is moved to another lane.
pub(crate) const LOAD_WINDOW: Duration = Duration::from_millis(100);
/// Some work for each change is the same however few watch, so dividing it gains nothing. A thread's budget
/// therefore grows in proportion to the changes beyond this many a second.
pub(crate) const BUDGETED_CHANGES_PER_S: usize = 100_000;
/// One batch of the prompt lane may yield an update for each this many nanoseconds of `Tuning::prompt_view_work`.
pub(crate) const BUDGET_NS_PER_BATCH_UPDATE: usize = 500;
/// The lanes of one view actor beside its own, each of which may keep a thread busy.
pub(crate) const MAX_LANES: u8 = 6;
/// A watcher who was too costly for one batch stays out of the prompt lane for this long, and lanes are paced
/// for as long after a gateway was full.
pub(crate) const LEAST_STAY: Duration = Duration::from_secs(5);
/// Watchers return to the prompt lane until it uses one part in this many of its budget...
pub(crate) const RETURN_DIVISOR: usize = 3;
/// ...and only this many at once, since each may cost more there...
pub(crate) const MAX_RETURNS_PER_WINDOW: usize = 16;
/// ...from a lane that is no more than this many changes behind.
pub(crate) const MAX_RETURN_CHANGES: usize = 24_000;
/// What they have missed is worked out within this many rows.
pub(crate) const RETURN_ROWS: usize = 2000;
/// A view in another lane may read this many times `Tuning::inline_rows` before it needs a job of its own.
pub(crate) const LANE_ROWS_FACTOR: usize = 16;
/// The changes that may wait for a lane's next round, before its present one is hurried...
pub(crate) const HURRIED_BACKLOG_BYTES: usize = 64 << 20;
/// ...and before all its watchers are closed...
pub(crate) const MAX_LANE_BACKLOG_BYTES: usize = 2 * HURRIED_BACKLOG_BYTES;
/// ...where those that come at once, as an import's do, count for no more than this.
pub(crate) const MAX_COUNTED_LOG_BYTES: usize = HURRIED_BACKLOG_BYTES / 4;
/// An upgrade waits this long for a lane to catch up, and then hurries it...
pub(crate) const SWITCH_WAIT: Duration = Duration::from_millis(500);
/// ...and after this much longer, all its watchers are closed.
pub(crate) const HURRIED_SWITCH_WAIT: Duration = Duration::from_secs(4);
/// The changes that have queued for the prompt lane are followed together, up to this many bytes.
pub(crate) const MAX_MERGED_BYTES: usize = 128 << 10;

/// A round of samples begins no more of them once it has read this many rows...
pub(crate) const SAMPLE_ROUND_ROWS: usize = 100_000;
/// ...where this many bytes of their results count as one.
pub(crate) const SAMPLE_BYTES_PER_ROW: usize = 64;
