# N6. A costly rule was tried for nothing on hidden rows that are looked up

**How it showed.** By reading Q2's fix. If a game's own rule has a pattern, or tests a column that follows a list, a query for a thousand keys of long hidden rows read them all, on the world's own thread,
and counted as a thousand short ones.

**The cause.** A lookup must cost the same whether or not a hidden row is there, so the rule's work on that row was not charged at all.

**The fix.** That work has a budget of its own (`Budget::hidden_rows`), as large as the read's. So a read that does much of it moves to a job, can be stopped, and is in the end refused. Nothing that
the player's own conditions spend comes out of it, so they cannot be tuned to fail only if a row is there, and it does not depend on what they ask of the row (Q3). Beyond 128 rows it is charged to the allowance.

**The test.** `a_rules_work_on_hidden_rows_has_a_bound_that_no_other_work_brings_nearer` in `prying.rs`, and `much_work_on_hidden_rows_is_charged_and_a_little_is_not` in `quotas.rs`.

**What it cost.** Under such a rule, a throttle or a refusal can now show that long hidden rows were looked up, as the time taken always did. Charging every lookup for the longest row would hide that from
the bill, though not from the clock, and would refuse honest joins.
