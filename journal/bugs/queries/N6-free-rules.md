# N6. A costly rule was tried for nothing on hidden rows that were looked up

**How it showed.** By reading Q2's fix. If a game's own rule has a pattern, or tests a column that follows a list, a query for a thousand keys of long hidden rows read them all, and counted as a thousand short ones.

**The cause.** A lookup must cost the same whether or not a hidden row is there, so the rule's work on that row cannot be charged. A first fix that charged it was undone, since a refusal showed the row.

**The fix.** Under a rule whose work grows with a row's length, each key pays beforehand for the longest row that there could be (`Toll`, in `plan/secrecy.rs`). A read tries the rule on each hidden row
only once, so it stops paying when it has paid for the whole table, and an honest join is not charged without end. The table's size is rounded up to a power of two. A text or a list of numbers is now stepped over in one go, so it costs nothing.

**The test.** `a_costly_rule_is_not_tried_for_nothing_on_rows_that_are_looked_up` in `tenants/hidden.rs`, and
`a_costly_rule_is_paid_for_on_keys_that_are_looked_up_whether_or_not_they_are_there` in `guessing.rs`.

**What it cost.** Under such a rule, in a table of over 1 MiB, a key counts as about 500 rows for each test that passes a list of texts or structs, and 2,000 more for each pattern. A join of thousands of keys is refused if
trying the rule on the whole table would be. Other rules pay nothing: a key under `owner = :caller`, where a name comes before the owner, was measured at 509 rows while texts counted, and is 1. Nor do keys whose index keeps to visible rows.
