# N5. Many live queries could tell a value of a hidden row that keeps changing

**How it showed.** Under the rule `cloak <> 1`, a guest held 3,000 queries with `x = 477`. They were closed for their idle work just when a hidden row that kept changing had that `x`.

**The cause.** A change found live queries by their own conditions, and trying the rule for each that it found was charged as idle work. A resume searched its history in the same way.

**The fix.** Changes are matched to rules first. A rule is taken apart into the ways in which it can hold (`live/ways.rs`), and a query that has conditions of its own stands behind a
gate for each (`live/matcher.rs`). A row looks only behind the gates that it passes. A resume searches by a way's own anchors if it is narrow, and otherwise in an index of the changes that pass it.

A rule such as `victim <> :caller` would give each player a gate that every change must try. Past 32 such gates, up to 64 queries under each further rule go without, and trying the rule for
them is charged to no one. So nothing is closed for a guess, but each such query still takes some nanoseconds for a hidden change that it matches.

**The test.** `many_views_cannot_tell_a_value_of_a_hidden_row_that_keeps_changing` and `a_resume_costs_the_same_whether_its_guess_about_a_hidden_row_is_right_or_wrong` in `prying.rs`, each under four rules.

**What it cost.** One more look-up for a change to a table with a rule, and a query's anchors are kept once for each way, of which there are up to eight. A resume reads all the changes that a narrow rule
shows its player. Under a wide rule that differs for each player it may read all of that table's changes, and so falls back on a reload sooner.

**What is left.** Identities are free, so those nanoseconds add up, and no ration bounds them. To charge them would close the right guess again, and a gate for each player would have every change
try 5,000 of them. The expected failure is in `live/matcher.rs`.
