# C13. A typed join ignored its partner's limit and order

**How it showed.** A join with the one highest row gave the partners of every row, in all three clients.

**Cause.** Only the partner's conditions were written into the SQL.

**Fix.** A partner that has a limit is written whole, as `IN (SELECT … ORDER BY … LIMIT n)`. An order with no limit changes
nothing about which rows have a partner.

**Test.** `conformance::views::a_join_keeps_to_its_partners_order_and_limit`.

**Cost.** Such a query has the bounds of a subquery.
