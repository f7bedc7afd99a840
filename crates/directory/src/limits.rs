//! The bounds of the directory and of its planner.

use std::time::Duration;

use crate::Weight;

/// A node's URL, or its peer address, in the directory.
pub(crate) const MAX_ADDRESS_BYTES: usize = 256;
/// The administrators' tokens of one cluster, and the worlds that each may name.
pub(crate) const MAX_TOKENS: usize = 4096;
pub(crate) const MAX_TOKEN_WORLDS: usize = 256;
/// The players whom one closed world lets in by their identities.
pub(crate) const MAX_TESTERS: usize = 1024;

/// The rows that names share, in which the directory remembers how far their deleted worlds had come.
pub(crate) const PREDECESSOR_ROWS: u64 = 1024;
/// Each name has a row of its own until there are this many rows in all, which take a few megabytes.
pub(crate) const MAX_PREDECESSORS: u64 = 65_536;
/// A position beyond this always has a row of its own, so that no tenant's claim can make
/// another's world begin anywhere near the highest position to which a world may leap.
pub(crate) const MAX_SHARED_POSITION: u64 = 3 << 50;
/// The highest position that a token's record may give a world. No token's world comes so far, and the owner can still
/// restore one that has.
pub(crate) const MAX_TOKENS_POSITION: u64 = 5 << 50;

/// A restore's record comes in parts of this size.
pub const RECORD_PART_BYTES: usize = 256 << 10;
/// The owner's record has room for every row that a directory can bring to another, and a token's for thousands of worlds.
pub(crate) const MAX_RECORD_PARTS: u32 = 256;
pub(crate) const MAX_TOKENS_RECORD_PARTS: u32 = 4;
/// When this many parts wait in all, those of other tokens are dropped.
pub(crate) const MAX_STAGED_PARTS: u64 = 2 * MAX_RECORD_PARTS as u64;
/// A repeat of one of this many latest records is known for one.
pub(crate) const RECENT_RECORDS: usize = 64;
/// A record leaves rows for this many lives, unless more than that are live or pending. They take about 15 MB.
pub(crate) const MAX_LIVES: u64 = 131_072;
/// A token that is not for every world may write a record only while its worlds have this many of those rows, and
/// they are of this many clusters.
pub(crate) const MAX_TOKENS_LIVES: u64 = MAX_LIVES / 4;
pub(crate) const MAX_TOKENS_CLUSTERS: usize = 256;
/// What the final receipts that records have brought may take. It is more than a cluster keeps of its own.
pub(crate) const ALL_KEPT_RECEIPTS_BYTES: u64 = 24 << 20;
/// The deleted matches that wait to be filed, which is two hours of thirty a second. The archives of earlier ones stay.
pub(crate) const MAX_ENDED_MATCHES: u64 = 1 << 18;
/// The expired matches that are remembered, for a restore that read their archives just before.
pub(crate) const MAX_EXPIRED_MATCHES: u64 = 1 << 17;
/// How long a restore's fence stands unless it is renewed.
pub const FENCE_LEASE: Duration = Duration::from_secs(30);

/// A node's cells give it this many partners, which is three cells...
pub(crate) const CELL_PARTNERS: usize = 6;
/// ...or up to this many, for the sake of a node that has too few.
pub(crate) const MOST_CELL_PARTNERS: usize = 9;
/// Before revision 8, a new world was placed so that no node had more than this many.
pub(crate) const PARTNERS_BEFORE_CELLS: usize = 12;
/// If more of a world's copies than this are stuck at once, the fault is not in their nodes.
pub(crate) const MOST_STUCK_COPIES: usize = 3;
/// A move of this much, or more, takes one of a node's `moves_per_node` places...
pub(crate) const LARGE_MOVE_BYTES: u64 = 64 << 20;
/// ...and none counts for less than this, since each has its messages, flushes and turns.
pub(crate) const LEAST_MOVE_BYTES: u64 = 8 << 20;
/// A joiner replays about twenty seconds of its world's work, and each second of that costs what 50 MB of rows do.
pub(crate) const REPLAY_BYTES_PER_WORK_US: u64 = 1000;
/// A node may lead this many times as many moves as it may receive.
pub(crate) const LENDING_FACTOR: u64 = 2;
/// A node that is short of time has one part in this many of either.
pub(crate) const STRUGGLING_DIVISOR: u64 = 4;
/// Every node replays each order, and a new match waits behind them.
pub(crate) const ORDERS_PER_PLAN: usize = 128;
/// A plan ends once it has found so many moves that must wait, so that its cost does not grow with a long repair.
pub(crate) const WAITING_MOVES_PER_PLAN: usize = 1024;
/// How many of the rows that earlier revisions kept for deleted worlds one call gathers into runs.
pub(crate) const DELETIONS_PER_CALL: usize = 1000;
/// A node whose worlds would take more of its memory than this is given no more, if another will do.
pub(crate) const FULL_PERCENT: f64 = 70.0;
/// No copy is moved for the load's sake from a node that has up to this many times another's.
pub(crate) const TOLERATED_IMBALANCE: f64 = 1.05;
/// The same for a move that takes a world out of its cell...
pub(crate) const STRAY_IMBALANCE: f64 = 1.12;
/// ...and for one that also gives a node a new partner.
pub(crate) const NEW_PARTNER_IMBALANCE: f64 = 1.18;
/// A stray is moved to a cell even from a node that has only this much of the other's load. Two such steps make
/// less of an imbalance than would take a world out of its cell again.
pub(crate) const GATHERING_IMBALANCE: f64 = 0.96;
/// The same for the load of the played worlds alone.
pub(crate) const GATHERING_PLAYED_IMBALANCE: f64 = 0.9;
/// Where a tolerance prices a new partner, each node counts as having so many more copies.
pub(crate) const NOMINAL_COPIES: f64 = 24.0;
/// A world of up to this much work has so few players that a busy primary gathers them all.
pub(crate) const SMALL_WORLD_WORK_US_PER_S: u64 = 60_000;
/// A played world's election costs its players a move, so one node may bear a part in this many more than another.
pub(crate) const PLAYED_SLACK_DIVISOR: u64 = 10;
/// What a world is expected to weigh when it is created.
pub(crate) const NEW_WORLD: Weight = Weight {
    bytes: 64 << 20,
    work_us_per_s: 2_000,
};
/// How many worlds' unlisted growth a node's overhead may leave out: eight that fit in what is allowed for the node
/// itself, and its largest sleeping one.
pub(crate) const UNWEIGHED_COPIES: u64 = 9;
/// A change in a world's weight that is less than this is not worth logging.
pub(crate) const LEAST_NEWS: Weight = Weight {
    bytes: 16 << 20,
    work_us_per_s: 5_000,
};
/// Nor is a change in a node's overhead of up to one part in this many of its memory.
pub(crate) const OVERHEAD_NEWS_DIVISOR: u64 = 100;
/// The weights that the fleet controller logs at once.
pub(crate) const WEIGHINGS_PER_PLAN: usize = 32;
/// How many blank final receipts are kept, for senders that have yet to hear of the deletion. The room for small ones
/// holds as many of the longest, and some 25,000 that name a few senders.
pub(crate) const LEAST_KEPT_FINAL_RECEIPTS: u64 = 1024;
/// What small ones weigh beside their bytes.
pub(crate) const FINAL_RECEIPTS_ROW_BYTES: u64 = 128;
/// Final receipts that are longer than this are large, and those together may take this much.
pub(crate) const SMALL_FINAL_RECEIPTS_BYTES: u64 = 4 << 10;
pub(crate) const ALL_LARGE_FINAL_RECEIPTS_BYTES: u64 = 16 << 20;
/// Final receipts that are no longer than this are blank: they name no sender.
pub(crate) const BLANK_FINAL_RECEIPTS_BYTES: u64 = 12;
/// The most that the rows and indexes of a template may come to. It crosses to each match in one message.
pub const MAX_TEMPLATE_BYTES: u64 = 16 << 20;
/// With those that are overdue, a template or a player may have this many times their limit on matches.
pub(crate) const OVERDUE_MATCH_FACTOR: usize = 10;
