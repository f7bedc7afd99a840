# Q12. `EXPLAIN` read out a private table

**How it showed.** Under the rule `cell NOT IN (SELECT cell FROM stealth)`, the plan for `cell = 477` was "nothing, since no row can match" just when 477 was in the private table.

**The cause.** The plan was described after every subquery had been run, the rules' included.

**The fix.** `EXPLAIN` does not run a rule's subqueries. An example stands for what they find, and if that contradicts the query the plan is shown without them.

**The test.** `a_plan_says_nothing_of_what_a_rule_finds` in `prying.rs`.

**What it cost.** A player's plan may show another number of ranges than will be read. What a query costs can still hint at those values, as SQL.md says.
