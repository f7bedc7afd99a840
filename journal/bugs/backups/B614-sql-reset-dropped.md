# B614. `changes --sql` run again lost its reset

**Found by** the outside test of the operator's tools.

**How it showed.** Over 1,000 rows were inserted twice.

**Cause.** That of [B405](B405-repeated-sql-feed-doubles-rows.md).

**Fix.** The same.

**Test.** That of B405.

**Cost.** None.
