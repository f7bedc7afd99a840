# N50. Under some rules, honest queries have lost their index

**This is open, though two parts are fixed.** The fix for [N26](N26-hidden-value-by-cost.md) caused it. That fix stays, because the old bug gave away hidden values, and this one refuses a query with a clear error.

**How it shows.** [SQL.md](../../../docs/guide/sql.md#cost) promises that an index is used for `=`, `IN`, ranges and orders. A player's conditions now choose only ranges that hold no hidden row, and there are none:

- under a rule with a pattern, with over 16 comparisons, or on a column that follows a list of texts or structs;
- under a rule such as `cloak <> 1 OR owner = :caller`, if no index starts with `owner`;
- under `level <= (SELECT …)`, if no index starts with `level`.

Such a query reads the whole table. It is refused from one or two million rows, and 1,830 of 5,000 live boxes were closed under the last rule, where none had been.

A live join becomes a subquery, and is closed in a crowd, if a table whose rule has a pattern or differs between players is joined by a column that is not unique, or the unnarrowed table has one of the rules above.
So does one whose unnarrowed table has `owner <> :caller`, if the other's column is not unique or `owner` is optional. A join that stays one is closed too if over a thousand different queries rule out the same value,
since each pays for every change. And the rows that a feed's first binding reads beyond 64 are work that leads to no update, which may come to two million for a crowd that opens its views all at once.

**What is fixed.**

- Under `cloak <> 1 OR :caller IN (SELECT …)`, an upgrade closed 40,252 of a crowd's 45,000 live joins. So did opening them all at once, as after a failover. A feed's first binding counted as work that leads to no
  update, and an upgrade bound every feed again. Setting up a first binding now counts towards the far larger ration of updates, up to less than opening a plain query can take. An upgrade leaves bound the feeds
  whose tables it leaves alone. The tests are in `crowds.rs`, `refits.rs` and `fog.rs`.
- Under `cloak <> 1`, a join by a column that is not unique became a subquery. If the sieve is all there is to a rule, a join now reads only its copy of the index, and sees only the changes that pass it
  (`live/join/sieved.rs`). The tests are in `many_to_one.rs`.

**What was tried, and undone.** Each of these cured its case, and did more harm than a refusal does. The times are from a very busy machine and a build with more checks. `upkeep.rs` and the last test in
`many_to_one.rs` guard against the harm.

- *The store kept the index that a rule lacks.* It was built on the world's thread at the switch of an upgrade, which stopped play for 2 to 7 s for 2 million rows. It was in no quota, and was made in one step
  that no cap could refuse: with long keys and four personal columns, 4 MB of quota held 36 MB more, which is [X14](../modules/X14-indexes-and-the-quota.md) again. It would have to be built in steps and counted, as a declared index is.
- *A sieve took two patterns, and 64 comparisons.* No call pays for a sieve. Rewriting a row of 1 MB and undoing that took 40 to 66 ms where it had taken 6, and a short row of 64 columns took 57 µs where 16
  comparisons take 14. A write would have to pay, which makes outcomes depend on the planner. Or the sieve could leave out long rows, and a query read those apart.
- *Many rows were joined to one under `owner <> :caller`,* with what was read charged only to those who may see the row. But the owner's own feeds were passed over for each partner. With 900 ships and 64 queries,
  one guest made each change to her profile take 4 to 7 ms instead of 0.2, and was never closed. Charging her would show the hidden change, and charging the others would let her have them closed.

A first binding need read nothing if the load, which has found the same plain query, handed it over. That has not been tried.

**The tests of what is left** are expected to fail: `an_index_is_used_under_any_rule` and `a_crowd_keeps_joins_of_many_rows_to_one_under_a_rule_with_exceptions` in `fog.rs`,
`a_crowd_keeps_its_joins_by_a_column_that_is_not_unique_under_a_personal_rule` in `many_to_one.rs`, and `a_crowd_keeps_long_limits_that_it_opens_all_at_once` in `crowds.rs`.

## The rules in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

The rule is tried first, so none of a player's own conditions is ever tried on a hidden row, and a change to one is not charged to the live queries that it would match. Nor do those conditions
ever choose an index that could lead to hidden rows, so a query costs the same whatever it guesses about them. To that end the node keeps a copy of each of the table's indexes for the rows that the
rule shows to everyone. **For the part of a rule that differs from player to player, give the table an index:**

| With the rule | Index |
|---|---|
| `NOT is_cloaked`, or `cloak <> 1` | None is needed, for up to 16 comparisons with no pattern, on columns that follow no list of texts or structs |
| `owner = :caller`, or `party IN (…)`, alone or as in `cloak <> 1 OR owner = :caller` | `owner`, or `party` |
| `owner <> :caller`, or `owner NOT IN (…)`, alone or after `AND` | `owner`. Each read pays for all the rows that this hides from its player |
| `level <= (SELECT …)`, with levels below 128, and queries by `x` and `y` | `(level, x, y)` |

A unique key can always be looked up, and costs the same whether or not a hidden row has it. Any other query reads all that the rule alone leads to, which may be the whole table, even with a `LIMIT`.
`EXPLAIN` says so. The hidden rows among those count as 32, or as the next power of two. Under the last two kinds of rule, a join by a column that is not unique reads all the visible rows that pass its other conditions.
If the rule has a pattern, or tests a column that follows a list of anything but numbers, each key that is looked up pays for trying it on the longest row that there could be, until the whole table has
been paid for. So put the columns that a rule tests first.

A live join stays one if each table that has a rule is joined by a unique column, one table is narrowed by `=`, `IN` or a range with two ends, and any rule on the other is like `cloak <> 1` or
`cloak <> 1 OR owner = :caller`. That rule may also have `owner <> :caller` or `owner NOT IN (…)`, if both join columns are unique and `owner` is not optional.
A rule like `cloak <> 1`, even with `OR :caller IN (SELECT …)`, counts as none in all this. Any other join is followed as a
[subquery](../../../docs/guide/sql.md#cost) is, though it may find about 25,000 values.

An index [should be used](../../../docs/guide/sql.md#cost) under any rule, and a live join should serve a crowd under any. Where this section says otherwise, that is the [known issue](../../../README.md#known-issues) N50.

The values that a rule's subquery finds for a player are not secret from that player: costs can show which parties they are in, and how many rows were read to find that out. That is the [known issue](../../../README.md#known-issues) N40.
`EXPLAIN` does not run a rule's subqueries, and shows a player the plan for an example of what they might find.
