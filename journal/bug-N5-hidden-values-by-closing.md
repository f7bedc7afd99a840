# N5. Many live queries can tell a value of a hidden row that keeps changing

**How it showed.** Under the rule `cloak <> 1`, a guest held 3,000 queries with `x = 477`. They were closed for their idle work just when a hidden row that kept changing had that `x`.

**The cause.** A change finds live queries by their own conditions, and trying the rule for each that it finds is charged as idle work. By the code, a resume searches its history in the same way.

**The fix.** None yet. To charge nothing would leave that work without a bound, and its time would still show. Changes must be matched to rules first, and to their viewers' conditions only then.

**The test.** `many_views_cannot_tell_a_value_of_a_hidden_row_that_keeps_changing` in `prying.rs`, which is expected to fail.
