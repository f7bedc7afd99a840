# N40. A query's cost shows how much a rule's subquery finds, and roughly how many rows a personal rule hides

**A rule that an index would mend is now [refused at publish](../../decisions/indexes-that-rules-need.md). The rest is open.** It is what [N26](N26-hidden-value-by-cost.md) left, and was found by reading that fix.

**What a rule's subquery finds.** Under `owner IN (SELECT friend …)`, a query for `owner = X` read nothing unless X was a friend, and so cost less. It now pays for the ranges that it would have had
without its guess, and a join is planned the same either way (`whatever_is_guessed`, in `plan/access/detours.rs`). The test is `a_guess_at_what_a_rule_finds_costs_the_same_whether_it_is_right_or_wrong`.
A live query with a wrong guess still has fewer anchors, so it is cheaper to follow, and a clock can tell ranges that are paid for from those that are read. The number of rows that the subquery reads
shows too. That work has no bound, so no flat charge can cover it.

**How many rows are hidden.** Under a rule that is the same for all, or the same but for a player's own rows, a read now comes upon no hidden row: the store keeps indexes of the visible ones. The test is
`under_a_rule_that_is_the_same_for_all_a_query_does_not_show_how_many_rows_are_hidden`. Under other rules that no index suits, a query still pays for the hidden rows in all that its rule leads to, to the next
power of two from 32. A player who can move that range, such as by a camera, can compare places. Under `owner <> :caller` a read pays for the rows which that hides, and takes a little longer for each
that is in its range. A live query that every change must try, and a resume, are charged for how many hidden changes there were. Ending this would take an index for each player, which a write would have to keep
for all of them. Without one, work on hidden rows is either charged, which shows it, or free, which has no bound.

**The time that a rule takes on a long hidden row.** A text or a list of numbers was checked on the way to a later column. It is now stepped over in one go, so its length does not show. A pattern, or a
list of texts, still takes longer on a long row than on a missing one. Hiding that would mean doing the work of the longest row for every key. Putting such tests in the sieve would have each write do them, unpaid, on the world's thread.

**The test.** `a_query_costs_the_same_however_many_rows_a_personal_rule_hides_that_no_index_serves_whole` in `guessing.rs`, which is expected to fail. It shows the second part.

**Second reading.** The argument holds for rules in general. A rule may compare a player's own values with a row in any way, so the only way to find that no row is visible is to try each, and the time shows even if the charge is flat.
To pad every read to the world's quota would refuse honest queries. It is too strong for some rules: under `owner = :caller AND x < cloak`, as in the test, an index of the rows that pass the impersonal part would do, with no index for each player.
That needs a new kind of index in the store, built in steps and counted in the quota, and would leave the other rules as they are. It was not built.
