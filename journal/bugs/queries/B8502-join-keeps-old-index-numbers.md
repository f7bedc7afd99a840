# B8502. After a publish moved an index, a join lost changes on its way back from a slow lane

**Found by** the outside test of queries at 2f4e801e. That of access found the same as B9405, where the lost change was one that hid a row.

**How it showed.** A player watched `avatar JOIN location`. A publish added an unrelated index. A burst of changes moved the view to another thread, and the avatar that was updated as it returned stayed stale.

**Cause.** A plain feed whose plan needed no change kept its old schema too. A return resumes the feed's query, which chose an index by its number in that schema.

**Fix.** Every kept feed gets the new schema. Loading and resuming assert, in debug builds, that a query has the schema of the tables that it reads.

**Cost.** One pointer is written for each feed at a publish.

**Tests.** `a_join_that_returns_from_a_slow_lane_finds_its_partners_though_the_indexes_have_moved`, in `query/tests/stories/origins.rs`. `query/tests/generated/publishes.rs` takes every batch that way too.
