# N50. Under some rules, honest queries have lost their index

**This is open, though most of it is fixed.** The fix for [N26](bug-N26-hidden-value-by-cost.md) caused it. That fix stays, because the old bug gave away hidden values, and this one refuses a query with a clear error.

**How it showed.**

- Under `cloak <> 1 OR :caller IN (SELECT …)`, an upgrade closed 40,252 of a crowd's 45,000 live joins. So did opening them all at once, as after a failover.
- A query read the whole table under a rule with a pattern or over 16 comparisons, and under `owner = :caller` or `level <= (SELECT …)` if no index started with that column.
- A live join became a subquery, and was closed in a crowd, if a table with a rule was joined by a column that is not unique, or if many rows were joined to one under `owner <> :caller`.

**The causes.** A feed's first binding counted as work that leads to no update, and an upgrade bound every feed again. A player's conditions may choose only ranges that hold no hidden row, and under those rules
there were none. A join shared what it read for a change among all its feeds, so it could not be allowed to read for a hidden row.

**What is fixed.**

- Setting up a feed's first binding counts towards the far larger ration of updates, up to less than opening a plain query can take. An upgrade leaves bound the feeds whose tables it leaves alone.
- The store keeps *extra indexes*: one for each column that a rule tests personally, and each declared index with a level in front (`plan/cover.rs`, `store/src/sieve.rs`). A plan names one by its columns, and
  never relies on it for an order, so a store that lacks it gives the same answer. They are audited, mirrored and counted as the sieve's copies are.
- A sieve may have 64 comparisons, and two patterns or eight tests past a list. Under `name NOT LIKE … OR owner = :caller` the two alternatives are read apart.
- If the sieve is all there is to a rule, a join reads only its copy of the index, and sees only the changes that pass it (`live/join/sieved.rs`).
- What a join reads for a row that `owner <> :caller` hides from some is charged only to the others, and is not read if there are none (`live/join/charging.rs`). A player's 65th such query becomes a subquery.

**The tests.** `crowds.rs`, `many_to_one.rs` and `fog.rs` in the query crate, and `the_node_keeps_an_index_that_a_rule_needs_also_after_a_restart` in `tenants/hidden.rs`. `guessing.rs` has three more rules, and the
generated worlds now have levels, and tables that lack their rule's index.

**What it cost.**

These are CPU times for 2 million short rows, on a very busy machine and in a build with more checks. No write pays for any of it in metered work, so no outcome has changed.

- An extra index is built on the world's thread when a copy starts, and at the switch of an upgrade that changes its table. That took 2 s for a level, 4 s for `owner`, and 7 s with a sieved copy. They took 48, 56 and
  128 MB, which is in no quota. A game avoids the wait by declaring the index.
- An insert into a table with one index took 0.3 µs, 4 µs with an extra one on scattered owners, and 7 µs with its sieved copy too.
- Replacing a row of 1 MB took 0.7 ms, 9 ms under a rule with a pattern, and 25 ms with two.

**What is left.** None of these has been tried.

- A query reads all that its rule leads to if the rule tests a text personally and no index starts with it, has three patterns, or shows a range that is not `level <= …` below 128. The last could be read
  by leaping from one level to the next. `an_index_is_used_under_any_rule` is expected to fail.
- A join is still a subquery if a table under `cloak <> 1 OR owner = :caller` is joined by a column that is not unique, if its unnarrowed table has levels or an optional `owner`, or if many rows are joined to one under
  `owner NOT IN (SELECT …)`. The first could read the sieve's copy, and the private rows by their owner.
  `a_crowd_keeps_its_joins_by_a_column_that_is_not_unique_under_a_personal_rule` is expected to fail.
- A join is closed if over a thousand different queries rule out the same value. A pattern counts as 16 comparisons for each query that a join tries, so such a crowd must be thinner.
- The rows that a first binding reads beyond 64 are still idle work, and may come to two million in all. `a_crowd_keeps_long_limits_that_it_opens_all_at_once` is expected to fail. The load has found the
  same plain query already, and could hand it over.
