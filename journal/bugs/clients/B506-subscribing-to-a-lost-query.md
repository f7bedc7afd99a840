# B506. `subscribe` succeeded with no rows, for a query that had been lost

**Found by** the outside test of clients and views.

**How it showed.** A sum overflowed and was mended. Subscribing to it again succeeded, and its row came up to 30 s later.

**Cause.** All three clients left a lost query out of any change of view, and reported the change as made.

**Fix.** `subscribe` asks for it at once, and so brings its rows or the node's refusal. Setting a whole view that keeps a lost query still succeeds without it, so that one impossible query does not stop a player from moving.

**Test.** `subscribing_to_a_spoilt_query_brings_its_rows_or_is_refused` in the conformance suite.

**Cost.** None.
