# B511. A call that committed was reported as unknown by a client that stayed open

**Found by** the outside test of clients and views.

**How it showed.** A result had grown from `u32` to `u64`, and was 2³².

**Cause.** A row that does not fit closes a client, but a result did not.

**Fix.** It closes all three with `outdated_client`, whose message says that the call committed.

**Other ways.** A committed verdict must have a value, and any value would be wrong.

**Test.** `a_result_that_does_not_fit_closes_the_client` in the conformance suite.

**Cost.** None.
