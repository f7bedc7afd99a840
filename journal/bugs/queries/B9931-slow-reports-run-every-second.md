# B9931. Deletions in a table with a rule ran every slow report over it each second

**Found by** the outside test of the fix for [K8-13](K8-13-hidden-row-stays-in-a-sample.md), which caused it. No release had it.

**How it showed.** Two of 100,000 offers were sold each second. A player's eight hourly reports ran every second and spent the allowance, so their query at 100 ms got 57 of 150 samples.

**Cause.** Any row that left the player's sight had the query run, and nothing bounded how often.

**Fix.** An early run is followed by [a rest](../../decisions/samples-and-hidden-rows.md) in proportion to its cost.

**Cost.** A row that is hidden during that rest stays until it ends: five seconds, or 25 for a run of 100,000 rows.

**Test.** `early_runs_take_little_of_an_allowance_however_often_rows_are_lost`, in the gateway.
