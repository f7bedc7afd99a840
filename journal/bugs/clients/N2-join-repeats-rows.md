# N2. A typed join that was asked once gave a row for each of its partners

**How it showed.** By reading, and then in all three clients: a label whose zone had nine pieces came nine times, and with a limit
of two, no other label came. In a view the same query gave each label once.

**Cause.** A typed join keeps the rows that have a partner, as a live join does. A one-off join in SQL gives pairs.

**Fix.** The clients drop the repeats. If those have used up the query's limit, they ask again with four times the limit, and use
only the last answer, so the rows are all from one position. `IN (SELECT …)` would have refused joins with over 1,024 partners.

**Test.** `conformance::views::a_join_that_is_asked_once_gives_each_row_once_however_many_partners_it_has`.

**Cost.** A join with a limit and many partners for a row takes a few round trips. The repeats still count against the query's
budget. A game has the bug until it is built again.
