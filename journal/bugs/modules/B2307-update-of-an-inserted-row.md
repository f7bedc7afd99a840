# B2307. `update` refused the row that `insert` had just returned

**Found by** the outside test of the fixes to modules and clients.

**How it showed.** An insert left out an option, and updating its result failed.

**Cause.** `insert` returned its own argument, and the fix to B804 refuses a missing option in `update`.

**Fix.** If an option has been left out, `insert` returns the row as it was stored.

**Test.** The test of B804 for writes now updates what it inserts.

**Cost.** None.
