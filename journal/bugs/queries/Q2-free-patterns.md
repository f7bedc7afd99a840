# Q2. `LIKE` was free on a row that is looked up, so one query stopped a world

**How it showed.** A join that looked up one long text 900 times held the executor for 20 s, and was charged under 2,000 rows. A larger one held every job for hours.

**The cause.** Patterns were charged by the scan of a query's first table, and not where they were tried. A look-up's first row cost 1, whatever its size.

**The fix.** A filter pays as it is tried (`plan/evaluation.rs`): for each comparison, for the bytes passed to reach its column, and for a pattern's text before it is matched.
That goes for one-off queries, loads, subqueries and resumes. A join also pays for the size of the rows that it goes on with. Since the rule is tried first (Q3), the
charge says nothing of a hidden row.

**The test.** `patterns_are_never_tried_on_a_hidden_row_and_are_paid_for_on_a_visible_one` in `tenants/guests.rs`, and `a_pattern_is_paid_for_however_its_row_is_reached` and
`many_comparisons_cost_more_than_a_few` in `prying.rs`.

**What it cost.** A pattern counts a row for each 512 bytes, where it counted one for 1,024. Conditions of over 32 comparisons, and joins of rows over 1 KiB, reach the budget sooner.

**On a second reading.** A rule's own work was charged too, so looking up a long hidden row cost 1,248 rows where a missing one cost 1. That work is now free on a hidden row that a seek
found, and a join does it once for each such row. `prying.rs` has `a_hidden_row_costs_what_a_missing_one_does_however_much_of_it_the_rule_reads` and
`a_join_tries_the_rule_on_such_a_row_only_once`. That left it free, which was [N6](N6-free-rules.md).
