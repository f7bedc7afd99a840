//! The bounds on an executor's queues and reads. Those that are worth changing are in `Tuning`.

use std::time::Duration;

/// Asking the game to let its reader in counts as this many for each nominal microsecond.
pub(crate) const ROWS_PER_WORK_US: usize = 10;
/// A copy keeps this much of its module's log even on a node that is short of memory. It is part of what any copy takes.
pub(crate) const LEAST_LOG_BYTES: usize = 128 << 10;
/// So is this much of a module and its constants.
pub(crate) const USUAL_MODULE_BYTES: u64 = 1 << 20;
/// The changes and notices that an executor gathers before it hands them over, after a rest...
pub(crate) const FIRST_UNANNOUNCED: usize = 24;
/// ...and once it has been behind for a while.
pub(crate) const MAX_UNANNOUNCED: usize = 256;
/// If those have taken less than this to make, it goes on for so long, or to so many.
pub(crate) const LEAST_UNANNOUNCED_TIME: Duration = Duration::from_micros(400);
pub(crate) const MAX_QUICK_UNANNOUNCED: usize = 2048;
/// An entry that takes longer than this is announced before the next is begun.
pub(crate) const LONG_ENTRY: Duration = Duration::from_millis(1);
/// An executor pings its view actors after handing over this much, so they hold about twice as much...
pub(crate) const MAX_UNPINGED_BYTES: usize = 8 << 20;
/// ...where each hand-over and each notice counts as this.
pub(crate) const HANDOVER_BYTES: usize = 128;
/// The events that an executor takes at a time from those that it has held back.
pub(crate) const HELD_EVENTS_AT_ONCE: usize = 8;

/// On a node that is batching, a timer may fire late by one part in this many of its delay, up to a bound.
pub(crate) const TIMER_SLACK_DIVISOR: u32 = 16;
pub(crate) const MAX_TIMER_SLACK: Duration = Duration::from_millis(40);

/// What replaying one transaction is taken to cost, unless it was a costly one.
pub(crate) const REPLAY_US_PER_POSITION: u64 = 4;
/// The rounds of hash checks that a late attestation can still count in.
pub(crate) const MAX_OPEN_ROUNDS: usize = 16;
/// The writes that a copy remembers since its hashes were last confirmed, as evidence.
pub(crate) const MAX_TRAIL: usize = 1 << 20;
/// It keeps the room for this many once they have gone, or for twice as many as it had.
pub(crate) const KEPT_TRAIL: usize = 1 << 8;

/// How many stretches of a backlog, each of `Tuning::scouted_entries`, are given to scouts ahead of the executor.
pub(crate) const STRETCHES_AHEAD: usize = 4;
/// Their view is frozen again after so many stretches, or once it has made the world copy this much.
pub(crate) const SCOUT_VIEW_STRETCHES: u64 = 64;
pub(crate) const MAX_SCOUT_VIEW_BYTES: u64 = 64 << 20;
/// After so many stretches in a row for which scouts were of no use, there are none for so many.
pub(crate) const MAX_FRUITLESS_STRETCHES: usize = 8;
pub(crate) const SCOUT_REST_STRETCHES: u64 = 256;
