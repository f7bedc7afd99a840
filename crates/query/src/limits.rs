//! The bounds on what a query may say and cost. None of them decides an outcome in the log.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The columns, constants and operators in all of a report's formulas.
pub const MAX_REPORT_TERMS: usize = 256;
/// Those in all of a player's, with their conditions...
pub const MAX_PLAYERS_TERMS: usize = 512;
/// ...where a text counts as one more for each this many bytes...
pub(crate) const TEXT_BYTES_PER_TERM: usize = 256;
/// ...and no numeral is longer than this. One that is not a plain integer counts as so much of a plan, for its time.
pub(crate) const MAX_PLAYERS_NUMERAL_BYTES: usize = 48;
pub(crate) const PLAN_BYTES_PER_DECIMAL: usize = 2 << 10;
/// One formula of an administrator's may have this many...
pub(crate) const LONGEST_FORMULA_TERMS: usize = 2048;
/// ...since the squares of their lengths may come to this, as their planning does. One before `IN` or `BETWEEN` counts twice.
pub(crate) const MAX_TERMS_SQUARED: usize = 2 * (LONGEST_FORMULA_TERMS + 1).pow(2);
/// A row that is sorted costs one more for each this many columns that lie before the keys which break its ties.
pub(crate) const SORTED_COLUMNS_PER_ROW_CHARGE: usize = 128;
/// Evaluating this many operations costs as much as reading a row.
pub(crate) const OPERATIONS_PER_ROW_CHARGE: usize = 16;
/// So does comparing this many keys in a report's sort, where a long one counts again for each so many bytes.
pub(crate) const SORTED_KEYS_PER_ROW_CHARGE: usize = 8;
pub(crate) const SORTED_BYTES_PER_KEY: usize = 256;
/// A box is found for a radius that has up to this many, and whose numbers are small enough for floats to be off by far less than one.
pub(crate) const MAX_RADIUS_PIECES: usize = 64;
pub(crate) const MAX_RADIUS_NUMBER: f64 = (1_u64 << 44) as f64;
/// That is done for this many in a query.
pub(crate) const MAX_BOXED_RADII: usize = 2;
/// Planning how to look one key up under a rule counts as this many rows, beside the rule's intricacy.
pub(crate) const RULED_LOOKUP_CHARGE: usize = 8;
/// Brackets and `NOT`s nest no deeper than this.
pub const MAX_NESTING: usize = 32;
/// Comparisons in a query. An `IN` list counts as one.
pub const MAX_COMPARISONS: usize = 256;
/// What a `LIKE` counts as, since it may read the whole of a text.
pub const COMPARISONS_PER_PATTERN: usize = 16;
/// On a change, it counts as one more for each this many bytes of the row.
pub(crate) const PATTERN_BYTES_PER_COMPARISON: usize = 4;
/// Values in all of a query's `IN` lists.
pub const MAX_LISTED_VALUES: usize = 1024;
/// Tables in a one-off query.
pub const MAX_JOINED_TABLES: usize = 4;
/// Subqueries in a query, and in a rule.
pub const MAX_SUBQUERIES: usize = 8;
/// Different values that a subquery may find, and the highest `LIMIT` of a subquery or a live query.
pub const MAX_FOUND_VALUES: usize = 1024;
pub use reprise_types::pattern::MAX_PATTERN_BYTES;
/// What may follow `EVERY`.
pub const SAMPLE_GAPS: RangeInclusive<Duration> =
    Duration::from_millis(50)..=Duration::from_secs(3600);
/// The result of such a query has at most this many rows, and bytes in them.
pub const MAX_SAMPLE_ROWS: usize = 4096;
/// See [`MAX_SAMPLE_ROWS`].
pub const MAX_SAMPLE_BYTES: usize = 1 << 20;

/// The memory of a query's plan, with the rules of its tables and the types of its result.
pub const MAX_PLAN_BYTES: usize = 8 << 20;
/// What each condition and each constant counts as in that, beside the constant's text.
pub(crate) const PLAN_BYTES_PER_PART: usize = 192;

/// Alternatives that the planner keeps apart. Past this it blurs them, and reads more rows.
pub(crate) const MAX_REGIONS: usize = 32;
/// Spans of values in all of those alternatives, past which it also blurs them.
pub(crate) const MAX_REGION_SPANS: usize = 2 * MAX_LISTED_VALUES;
/// Index ranges that the lists on several columns may multiply to.
pub(crate) const MAX_INDEX_RANGES: usize = 1024;
/// The values that stand for what a subquery finds, when a rule is checked for the indexes that it needs.
pub(crate) const MAX_SAMPLES: usize = 32;
/// The missing indexes that the refusal of one module names.
pub(crate) const MAX_NAMED_INDEXES: usize = 20;
/// A row counts against a budget once more for each this many bytes.
pub(crate) const BYTES_PER_ROW_CHARGE: usize = 1024;
/// Trying a filter on a row counts as one more row for each this much work beyond the first. A pattern
/// takes one unit of work for each byte of its text...
pub(crate) const WORK_PER_ROW_CHARGE: usize = 512;
/// ...and reading a column takes this many...
pub(crate) const COMPARISON_WORK: usize = 16;
/// ...and one for each this many bytes of the row, up to the column's end.
pub(crate) const PASSED_BYTES_PER_WORK: usize = 4;
/// The work that a visibility rule may do on any row for nothing.
pub(crate) const RULE_WORK: usize = 4 * WORK_PER_ROW_CHARGE;
/// The hidden rows that a read steps over count as this many rows, or as the next power of two.
pub(crate) const LEAST_HIDDEN_CHARGE: usize = 32;
/// Comparisons in the part of a rule that the store tries on every write.
pub(crate) const MAX_PREDICATE_COMPARISONS: usize = 16;
/// A rule that shows no more than this many of the lowest values, such as levels, has a range for each.
pub(crate) const MAX_LEVELS: u128 = 128;
/// Choosing indexes counts as a row for each this many comparisons times values.
pub const INTRICACY_PER_ROW_CHARGE: usize = 16;
/// Planning a query again for a sample counts as a row for each this many bytes of its text and its plan.
pub(crate) const PLANNED_BYTES_PER_ROW_CHARGE: usize = 32;
/// This many index entries, whose rows are not read, count as one row.
pub(crate) const ENTRIES_PER_ROW_CHARGE: usize = 8;
/// The rows of a box are looked up this many at a time, or as many as are found within so many entries.
pub(crate) const CROSSED_BATCH_ROWS: usize = 8;
pub(crate) const CROSSED_BATCH_ENTRIES: usize = 128;
/// A strip of a box is read by an index of its own if the box is this many times as wide.
pub(crate) const THIN_STRIP_FACTOR: u64 = 2 * ENTRIES_PER_ROW_CHARGE as u64;
/// The forms of strips whose indexes are remembered, and the most conjuncts that one may have.
pub(crate) const MAX_ROUTES: usize = 256;
pub(crate) const MAX_ROUTED_TESTS: usize = 8;
/// An index that gives the order is tried for one row in this many of those that a narrower index has.
pub(crate) const ORDERED_TRIAL_DIVISOR: usize = 3;
/// An index that gives only the start of an order is looked for with up to this many of its columns.
pub(crate) const MAX_PARTIAL_ORDER_KEYS: usize = 2;
/// The first rows under a list of up to this many values are read for each value, if an index has those in order...
pub(crate) const MAX_MERGED_RANGES: usize = 32;
/// ...unless for each that takes more than this many times the rows that are wanted, and this many more.
pub(crate) const MERGED_READ_FACTOR: usize = 2;
pub(crate) const LEAST_MERGED_READ_ROWS: usize = 64;
/// A narrower index's entries that are counted at first, and its rows that are sorted at first...
pub(crate) const FIRST_COUNTED_ENTRIES: usize = 256;
pub(crate) const FIRST_SORTED_ROWS: usize = 32;
/// ...and how many times as many are taken whenever those were too few.
pub(crate) const GROWTH_FACTOR: usize = 4;

/// Comparisons, in all, in one table's live queries that have to be tried on every change.
pub const MAX_UNINDEXED_COMPARISONS: usize = 128;
/// No one may have more of them than this...
pub const MAX_READER_UNINDEXED: usize = MAX_UNINDEXED_COMPARISONS / 4;
/// ...and only a guest, and only for someone who is none, has to give up the last so many.
pub(crate) const MODEST_UNINDEXED: usize = MAX_UNINDEXED_COMPARISONS / 16;
/// Entries that the lists on several columns may multiply to, in the index of live queries.
pub(crate) const MAX_COMBINED_ANCHORS: usize = 128;
/// Combinations of columns that one table's live queries are indexed by. Past this, a new query
/// is indexed by a single column.
pub(crate) const MAX_COMBINED_SHAPES: usize = 16;
/// The boxes in a node of an R-tree of live queries. A search has a bit for each, so it is under 64.
pub(crate) const BOXES_PER_NODE: usize = 20;
/// A batch with no more changes to a table than this is read whole, since choosing what to look for takes longer.
pub(crate) const MAX_UNSEARCHED_CHANGES: usize = 24;
/// The ways that a visibility rule is taken apart into.
pub(crate) const MAX_WAYS: usize = 8;
/// A way is narrow if it is at least as narrow as a range with two ends.
pub(crate) const LEAST_NARROWNESS: u32 = 2;
/// Once a table's live queries have this many gates that every change must try...
pub(crate) const MAX_WIDE_GATES: usize = 32;
/// ...this many that rule out the same value, such as their viewer, may share a gate that lets it through.
pub(crate) const MAX_SHARERS_PER_VALUE: usize = 64;

/// Comparisons, and rows read by joins, that may lead to no output, on average, for each change.
pub const IDLE_COMPARISONS_PER_CHANGE: usize = 1024;
/// The run of changes that this average is taken over.
pub const IDLE_WINDOW_CHANGES: usize = 2048;
/// Rows that a live join may read for a change without anyone being charged...
pub const JOIN_ROWS_PER_CHANGE: usize = 64;
/// ...and for each operation that comes of it.
pub const JOIN_ROWS_PER_OPERATION: usize = 8;
/// The most that a live join reads for one batch, beyond those rows for each change.
pub const MAX_JOIN_BATCH_ROWS: usize = 250_000;
/// A join keeps the feeds that it has found for a changed row if they are this many, up to so many in a batch.
pub(crate) const LEAST_KEPT_CANDIDATES: usize = 3;
pub(crate) const MAX_KEPT_CANDIDATES: usize = 4 << 20;
/// A join that moves looks its partners up by value if its own table has had no more changes than this, and that leaves no more values.
pub(crate) const MAX_NARROWING_CHANGES: usize = 16;
pub(crate) const MAX_NARROWING_VALUES: usize = 64;
/// The rows that a live query's subqueries and limit may read for one batch, whatever others do.
/// Beyond that, all such queries share [`MAX_JOIN_BATCH_ROWS`].
pub const OWN_BATCH_ROWS: usize = 4 * MAX_FOUND_VALUES;
/// The same, once live queries have used up their allowance of work that leads to no output...
pub const OWN_BATCH_ROWS_WHEN_OVERDRAWN: usize = 256;
/// ...or such queries have read this many rows for one batch, whatever came of them.
pub const MAX_DERIVED_BATCH_ROWS: usize = 4 * MAX_JOIN_BATCH_ROWS;
/// That is this many on a thread that replies wait for.
pub(crate) const MAX_PROMPT_DERIVED_ROWS: usize = 64_000;
/// What keeping one total up to date with one change counts as, in comparisons.
pub(crate) const TOTAL_CHARGE: usize = 4;
/// This many values that a subquery finds count as a row, even if another query has read them.
pub(crate) const VALUES_PER_ROW_CHARGE: usize = 4;
/// One that stands in for a join may find more values than others. Each of those counts as this many rows.
pub(crate) const ROWS_PER_JOINED_VALUE: usize = 8;
/// Keeping this many bytes of the texts that it finds counts as a row too.
pub(crate) const TEXT_BYTES_PER_ROW_CHARGE: usize = 128;
/// What finding a derived query's plain one again counts as, in comparisons...
pub(crate) const REBINDING_CHARGE: usize = 32;
/// ...each comparison and listed value of the derived one...
pub(crate) const REBINDING_CHARGE_PER_VALUE: usize = 4;
/// ...and each anchor of that plain one, if no one had it yet.
pub(crate) const ANCHOR_CHARGE: usize = 8;
/// This many keys that a move leaves where they are count as one anchor.
pub(crate) const KEPT_KEYS_PER_ANCHOR_CHARGE: usize = 32;
/// The first time, this much of all that is not idle. Opening a plain query can take more.
pub(crate) const OPENING_WORK: usize = 2048;
/// Feeds that are bound afresh together are charged in updates, if there are this many of them.
pub(crate) const LEAST_SHARING_GROUP: usize = 8;
/// What following another in that counts as.
pub(crate) const FOLLOWING_CHARGE: usize = 16;
/// What sending a feed its new totals counts as, in updates.
pub(crate) const TOTALS_UPDATE_CHARGE: usize = 8;
/// A list of first rows keeps this many more, and one more for each so many of its limit...
pub(crate) const LEAST_SPARE_ROWS: usize = 8;
pub(crate) const ROWS_PER_SPARE_ROW: usize = 8;
/// ...unless finding them in an index would mean reading over this many times as many rows as it keeps.
pub(crate) const SPARE_READ_FACTOR: usize = 32;
/// A list whose filter has no more values than this is anchored only as far as its last row...
pub(crate) const MAX_EAGERLY_NARROWED_SIZE: usize = 8;
/// ...and any is, once this many rows for each value have found it from beyond there.
pub(crate) const MISSES_PER_NARROWED_VALUE: usize = 16;
/// Updates that one batch may yield, counting one for each feed that gets it. One row's may pass this, so
/// it is short of the power of two at which their list would double...
pub const MAX_BATCH_UPDATES: usize = 16_000_000;
/// ...and that one may on a thread that replies wait for.
pub const MAX_PROMPT_BATCH_UPDATES: usize = 1 << 20;
/// Feeds that have a thread to themselves may do this many times the idle work, and read as many times the rows.
pub(crate) const OWN_THREAD_WORK_FACTOR: usize = 64;
/// Finding an update counts as one more for each this many comparisons.
pub(crate) const COMPARISONS_PER_UPDATE: usize = 8;
/// When a budget runs out, the costliest are given up on until that saves one part in this many...
pub(crate) const BLAMED_DIVISOR: usize = 4;
/// ...or they have been picked out this often.
pub(crate) const PICKS_PER_BLAMING: usize = 4;
/// This many times in a batch, a budget that runs out costs the costliest players their feeds...
pub(crate) const BLAMINGS_OF_PLAYERS: usize = 16;
/// ...and up to this many times the costliest addresses...
pub(crate) const BLAMINGS_OF_ADDRESSES: usize = 48;
/// ...and up to this many the newer half of the connections. After that it costs everyone.
pub(crate) const BLAMINGS_OF_THE_NEWER: usize = 64;
/// No one is spared for their priority who makes up over one part in this many of the cost.
pub(crate) const SPARED_DIVISOR: usize = 16;
/// The time after this many, it costs all whose views are not light.
pub(crate) const BLAMINGS_BEFORE_THE_HEAVY: usize = 32;
/// A player whose queries make no more comparisons than this cannot use up a budget alone.
pub(crate) const LIGHT_VIEW_COMPARISONS: usize = IDLE_COMPARISONS_PER_CHANGE / 4;
/// What one batch may yield for all live queries together.
pub const MAX_ADVANCE_BYTES: usize = 512 << 20;
/// The room that is kept for the next batch's updates, and for their bytes.
pub(crate) const MAX_KEPT_DELIVERIES: usize = 128 << 10;
pub(crate) const MAX_KEPT_OUTBOX_BYTES: usize = 1 << 20;
/// A list of updates this long is given room for a whole budget at once. The allocator keeps what is
/// freed for minutes, so doubling would leave as much again behind.
pub(crate) const MAX_DOUBLED_DELIVERIES: usize = 2 << 20;

/// A batch's feeds are fetched into the cache beforehand if there are too many to be there already...
pub(crate) const LEAST_WARMED_FEEDS: usize = 512;
/// ...unless it has so many changes that they would be pushed out again.
pub(crate) const MAX_WARMED_CHANGES: usize = 2048;

/// A pass over feeds or probes starts to fetch the one that is this many ahead.
pub(crate) const PREFETCH_DISTANCE: usize = 4;
/// A list of first rows that keeps no more than this many is fetched whole.
pub(crate) const MAX_PREFETCHED_PLACES: usize = 24;

/// The memory of the least feed, with the rows that a mirror may keep for it.
pub(crate) const FEED_BYTES: usize = 3 << 10;
/// That of an anchor with its place in two matchers, of a gate, and of a pattern.
pub(crate) const ANCHOR_BYTES: usize = 256;
pub(crate) const GATE_BYTES: usize = 2 << 10;
pub(crate) const PATTERN_PLAN_BYTES: usize = 256;
/// A view whose feeds take no more than this is modest.
pub(crate) const MODEST_VIEW_BYTES: usize = 512 << 10;

/// The plans of live queries that a catalog remembers beside those in use, and the longest text that one may have.
pub(crate) const MAX_SHARED_PLANS: usize = 16 << 10;
pub(crate) const MAX_SHARED_PLAN_TEXT: usize = 160;

/// The room that a change log keeps for its next entries.
pub(crate) const MAX_KEPT_LOG_BYTES: usize = 64 << 10;

/// Log entries that a client can resume across.
pub(crate) const MAX_HISTORY_ENTRIES: usize = 32 << 10;
/// One part in this many of a history is for the older changes of its quieter tables.
pub(crate) const SPARE_HISTORY_DIVISOR: usize = 5;
/// Changes in a segment of history, which is indexed and forgotten as a whole.
pub(crate) const MAX_SEGMENT_CHANGES: usize = 16 << 10;
/// A segment with this many ends early if a resume is reading it.
pub(crate) const MIN_SEGMENT_CHANGES: usize = 256;
/// Such segments are merged again, up to this many. Resumes wait while the result is indexed.
pub(crate) const MAX_MERGED_SEGMENT_CHANGES: usize = 4 << 10;
/// A segment holds about this fraction of a history's bytes at most.
pub(crate) const SEGMENTS_PER_HISTORY: usize = 16;
/// It goes by what the history holds now, but may always have this many.
pub(crate) const LEAST_SEGMENT_BYTES: usize = 16 << 10;
/// Until a history holds this much...
pub(crate) const SMALL_HISTORY_BYTES: usize = 4 << 20;
/// ...its segments are between these sizes...
pub(crate) const SMALL_SEGMENT_BYTES: (usize, usize) = (4 << 10, 64 << 10);
/// ...and hold about this fraction of what is kept of their tables.
pub(crate) const SEGMENTS_PER_TABLE: usize = 8;
/// A history keeps a replaced row as its difference from the next, if they share this many bytes.
pub(crate) const LEAST_SHARED_BYTES: usize = 64;
/// Indexes on a segment. A query that needs another reads all of it.
pub(crate) const MAX_SEGMENT_INDEXES: usize = 8;

/// Checking this many bytes of a feed is worth one comparison.
pub(crate) const AUDIT_BYTES_PER_WORK: usize = 32;

/// About how many nanoseconds it takes to find an update, to make a comparison that leads to none...
pub(crate) const UPDATE_NS: usize = 30;
pub(crate) const COMPARISON_NS: usize = 3;
/// ...to read a row through an index, to bind a derived feed afresh...
pub(crate) const ROW_NS: usize = 200;
pub(crate) const REBINDING_NS: usize = 10_000;
/// ...and to copy a feed's operations to one watcher, which counts for less since several gateways share it...
pub(crate) const COPY_NS: usize = 5;
/// ...beside the time for their bytes.
pub(crate) const SENT_BYTES_PER_NS: usize = 12;

/// The plan of all the statements of one transaction of writes, as it is logged.
pub const MAX_WRITE_PLAN_BYTES: usize = 16 << 20;
