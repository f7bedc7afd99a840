# A personal rule is published only with the index that it needs

**The problem.** Under `owner = :caller` with no index on `owner`, a player's query read the whole table and paid for the hidden rows to the next power of two.
So its cost showed how many there were ([N40](../bugs/queries/N40-what-costs-still-show.md)). The manual advised the index, and nothing asked for it. One of our own test modules lacked it.

## Options

| | Why not, or why |
|---|---|
| Have the store keep the index | It was tried and undone ([N50](../bugs/queries/N50-rules-that-no-index-serves.md)). Done properly it is a declared index in all but name: built in steps, counted in the quota, and paid for by each write. That changes outcomes, by a reading of the rule that every replay would need |
| Have the SDK declare it | Each language's SDK would have to parse SQL, and a module of any other origin would still leak |
| Refuse every rule that can come upon a hidden row | No index serves a pattern, or ranges of two columns. Such rules could not be published at all |
| **Refuse a rule that an index would mend, and name the index** | Chosen |

The check is made where a module is offered for a publish or a plan. It is no input, so logs replay as before, and a restore does not make it.

## How the index is found

A second copy of the planner's reasoning would drift from it, so the planner is asked. It plans `SELECT *` for a player, and if that has hidden rows it plans again with one candidate
for each of the rule's regions. The candidates that make no difference are then dropped. If none is enough, as under `owner = :caller AND a < b`, only an index on the player's own
column is asked for. A rule's subquery on a table that is not public needs an index for what it looks up, or its cost would show the size of that table.

`EXPLAIN`'s example of what a subquery finds would not do. It is always 1, which makes `x BETWEEN (SELECT …) AND (SELECT …)` a single value and `party > 2 AND party IN (…)` empty.

## What the test found

With its index, `NOT is_cloaked OR owner = :caller` still leaked. A list of 1,024 values in the query passes the bound on regions, and the rule's two were blurred into one along with the player's.
The query then cost 34 with one hidden row and 1,026 with a thousand. With 1,000 values it did not show. The rule alone now gets a turn to choose ranges before the planner gives up.

A live join leaked more. Whether it may be followed as a join is judged by that same example of its subqueries. A player could contradict the example, as in
`x > 2 AND x IN (SELECT …)`, and the side then had no rows and so no rule. The join was taken for one of public tables, and its load cost one for each hidden row with a value of
the player's choosing: 16 with one such row and 515 with 500, under any rule and with every index. A join whose examples lose a side in that way is now followed as a subquery.

## What it costs, and what is left

The check takes 0.1 ms for `owner = :caller`, and 30 ms for a rule of 32 alternatives and 8 subqueries on a table with 16 indexes. It runs in the job that compiles the module.

- A world with such a rule goes on as it is, and its next publish must add the index. That holds for an urgent fix too, and for going back to an old module.
- `owner = :caller AND NOT is_hidden` needs (`owner`, `is_hidden`), where the manual had asked only for `owner`.
- Costs still show hidden rows under a rule that no index serves whole, and under `owner <> :caller`. They still show how much a subquery finds. The timing channels are as they were.

The tests are in `query/tests/stories/needed_indexes.rs` and `tenants/hidden.rs`.
