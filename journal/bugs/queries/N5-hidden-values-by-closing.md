# N5. Many live queries could tell a value of a hidden row that keeps changing

**How it showed.** Under the rule `cloak <> 1`, a guest held 3,000 queries with `x = 477`. They were closed for their idle work just when a hidden row that kept changing had that `x`.

**The cause.** A change found live queries by their own conditions, and trying the rule for each that it found was charged as idle work. A resume searched its history in the same way.

**The fix.** Changes are matched to rules first. A rule is taken apart into the ways in which it can hold (`live/ways.rs`), and a query that has conditions of its own stands behind a
gate for each (`live/matcher.rs`). A row looks only behind the gates that it passes. A resume searches by a way's own anchors if it is narrow, and otherwise in an index of the changes that pass it.

A rule such as `cloak <> 1 AND owner <> :caller` would give each player a gate that every change must try. At first, past 32 such gates, 64 queries under each further rule went without. Identities
are free, so a hidden change then did unbounded work for right guesses, and no one paid. Now such queries share a gate for what their rules have in common, here `cloak <> 1`. Only 64 that rule out
any one value may do so, so a row reaches at most that many in vain for each column, however many guests there are. The rest have gates of their own. Past 32, those are charged for every change,
whatever is in it.

**The test.** `many_views_cannot_tell_a_value_of_a_hidden_row_that_keeps_changing` and `a_resume_costs_the_same_whether_its_guess_about_a_hidden_row_is_right_or_wrong` in `prying.rs`, each under four rules.
For the shared gates, the two tests in `live/matcher.rs`, and `a_crowd_pays_for_rules_that_every_change_must_try_whatever_it_has_guessed` in `guessing.rs`.

**What it cost.** One more look-up for a change to a table with a rule, and a query's anchors are kept once for each way, of which there are up to eight. A resume reads all the changes that a narrow rule
shows its player. Under a wide rule that differs for each player it may read all of that table's changes, and so falls back on a reload sooner. A wide rule that differs by more than a few values, such as `level <= (SELECT …)`, now has a gate for each form that it takes. With over 1,024 of those,
and over two million tries a second, some of their queries are closed.
