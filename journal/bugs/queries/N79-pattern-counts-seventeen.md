# N79. A pattern counted as 17 comparisons

**How it showed.** In seed 2 of the scenario `views_change_across_upgrades`, a view with two patterns was refused as `query_too_costly`. The documents give a player 32 comparisons, and count a `LIKE` as 16.

**Cause.** The planner puts a test of the pattern's range beside it, and that was counted too.

**Fix.** It is left out of the count of comparisons that no index serves.

**Test.** `a_pattern_counts_as_sixteen_comparisons`, in `crates/sim/tests/seeds.rs`, which plays that seed.

**Cost.** A table's 128 comparisons may hold eight patterns, where they held seven.

**On a second reading,** a pattern in a visibility rule still counted as 17, since each part of a rule is marked on its own. So one there and one in the query were still refused. The count now looks
through the marks. The test is `a_pattern_counts_as_sixteen_comparisons_wherever_it_is`, in the query crate's `allowance.rs`.
