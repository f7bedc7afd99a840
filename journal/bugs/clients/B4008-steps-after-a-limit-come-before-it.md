# B4008. A typed query's steps after `limit` were applied before it

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** With `top = score.orderBy("points", "desc").limit(2)`, a filter on `top` gave the third and fourth rows, and `top.limit(4)` gave four. RUN-19 says that a query becomes the one that was meant, or is refused.

**Cause.** The builder only collects the clauses of one `SELECT`, in all three clients.

**Fix.** A filter, a join or an order after a limit is refused by name: with `bad_arguments` in TypeScript, an `InvalidOperationException` in C#, and a panic in Rust, as a second join is. Of two limits the lower holds. The clients' own widening of a join's limit no longer goes through `limit`.

**Other ways,** not built. The later steps could filter `key IN (SELECT key … LIMIT n)`. That needs a key of one column, and would silently change the rows of a program that gives its limit first and means SQL's order. A type of its own for a limited query would have Rust's compiler refuse the step, but would break every program that adds a limit conditionally.

**Tests.** `typed::query::tests` in the Rust client, `sdk/typescript/tests/query.test.js`, and `a_csharp_query_takes_no_step_after_its_limit_but_a_lower_limit`. None has a node, and they were seen to fail in each language.

**Cost.** A program that gives its limit first must move it to the end. One that raised a limit with a second must drop the first. The manual never showed either.
