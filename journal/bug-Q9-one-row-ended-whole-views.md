# Q9. One player's row ended every watcher's whole view for good

**How it showed.** A guest offered an item at the highest price, and those who watched `SUM(price)` lost all their queries, even after the offer had gone. So did a party's members when a 1,025th joined.

**The cause.** They were closed with `throttled`, but the reload was refused with a final code, after which a client empties its view.

**The fix.** A load fails only for what is in the rows, so a view that is being resumed is refused with `throttled` (`views/src/refusals.rs`), and every client asks again. After an upgrade or in a new session a
client names no position, so those two failures are `throttled` in any connection's first view too. No client had to change.

**The test.** `a_view_that_one_row_has_spoilt_comes_back_when_that_row_does_not` in `tenants/watching.rs`.

**What it cost.** A first view with such a query gets `throttled` where it got `bad_query` or `query_too_costly`, with the same message. While the row is there the whole view waits, since a view stands at
one position and the protocol cannot end one query of it.

**What is left.** That wait is a known issue, shown by `a_query_that_one_row_has_spoilt_does_not_hold_up_the_rest_of_its_view`. It needs a message that ends one query, and clients that understand it.
