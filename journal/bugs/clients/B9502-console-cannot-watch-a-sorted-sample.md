# B9502. The console could not watch a query with both `ORDER BY` and `EVERY`

**Found by** the outside test of the pages at 2f4e801e.

**How it showed.** The SQL guide's own example gave no rows, and an error that said to subscribe.

**Cause.** The console sends any ordered text again as a one-off query, since a view has no order.

**Fix.** A sample has one, so it is shown as it comes.

**Test.** `tests/browser/console-queries.js`.

**Cost.** None.
