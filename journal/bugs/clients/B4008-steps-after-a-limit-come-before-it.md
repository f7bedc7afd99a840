# B4008. A typed query's steps after `limit` are applied before it

**Open.** **Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** With `top = score.orderBy("points", "desc").limit(2)`, a filter on `top` gave the third and fourth rows, and `top.limit(4)` gave four. RUN-19 says that a query becomes the one that was meant, or is refused.

**Cause.** The builder only collects the clauses of one `SELECT`. It was run in TypeScript, and reads the same in Rust and C#.

**No fix was tried.** Refusing a step after a limit would settle it, and would break programs that give the limit first and mean SQL's order.

**Test.** `operator-1/b4008_steps_after_a_limit_come_before_it.py` is expected to show it.
