# B505. `useRows` said that a query had loaded and was empty, while it had rows

**Found by** the outside test of clients and views.

**How it showed.** A component went from one query to another and back within a round trip.

**Cause.** The new store heard the deletes that the old one's leaving caused, and took them for its first rows.

**Fix.** A store shows nothing until its own `subscribe` is answered.

**Test.** `a query that is shown again is loading while its former rows leave` in `sdk/typescript/tests/hooks.test.js`.

**Cost.** None.
