# Q3. A guest read any column of a hidden row, by timing

**How it showed.** With `code >= guess AND` some costly patterns, a query was slow only if the guess was true of the hidden row. It gave up a number and a text, bit by bit.

**The cause.** The rule and the player's conditions were merged into one sorted list, which is tried until a part fails. A rule with `OR` sorted last.

**The fix.** A rule's conjuncts stay marked (`Filter::Rule`), are merged only with each other, and sort first, so whatever tries a filter tries the rule first. The same mistake
was in three more places. A read of several ranges compared each row with the player's alternatives, and now tries the rule before that. A live query was charged for its own
patterns on a hidden change, and could be closed for a right guess. And of two equally narrow columns, a live query is now found by the rule's.

The player's conditions still chose the index, so the number of hidden rows in a range could show: [N26](N26-hidden-value-by-cost.md).

**The test.** `patterns_are_never_tried_on_a_hidden_row_and_are_paid_for_on_a_visible_one` in `tenants/guests.rs`. In `prying.rs`,
`changes_to_a_hidden_row_do_not_get_a_view_closed_for_guessing_right`. And `a_guess_about_a_hidden_row_costs_the_same_whether_it_is_right_or_wrong`, which held before
only because patterns were free, keeps Q2's charge from turning the clock into an error code.

**What it cost.** A column that both the rule and the query test is read twice, and so is the rule in a read of several ranges.

**On a second reading.** The same guess inside a subquery was still charged for its patterns, so one view was closed if it was right (`live/triggers.rs`). The test is
`changes_to_a_hidden_row_are_not_charged_to_the_patterns_of_a_subquery`. Thousands of views could still tell a value of a row that keeps changing: [N5](N5-hidden-values-by-closing.md).
