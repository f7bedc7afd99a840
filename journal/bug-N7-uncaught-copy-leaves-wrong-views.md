# N7. A view keeps the wrong rows of a copy that ended before it was caught

**How it showed.** A bit flipped in a row, a client loaded it, and the node was killed before its audit. The client resumed its view on another
node, and still showed the wrong balance after the row had been written again.

**Cause.** A [doubt](bug-U3-view-keeps-wrong-rows.md) is logged only once some copy is known to have been wrong. Here none ever is.

**Fix.** A resume is trusted only for a while. Between 15 and 30 seconds later each of the three clients swaps all its queries for the same
ones, which replaces every row, calls back for what differs, and misses no event. The protocol has not changed. A hash of the client's rows would
save the load, but needs a new message and every client's rows in packed form. A node alone can do nothing: it does not know which rows a client
has, and to doubt every copy that ends would lose the events that a resume promises, at every failover.

**Test.** `conformance::refreshing::a_resumed_view_is_loaded_again_and_loses_what_a_wrong_copy_gave_it`.

**Cost.** Every resume is followed by one load of the view: for 5,000 players, about 330 a second for 15 seconds. On a slow link, updates wait behind it.

**Still open.** A client of an earlier release does not do this. And a node holds both views during the swap, so it goes on refusing one that takes
over half of a player's allowance. `a_resumed_view_whose_refresh_is_always_refused_…` shows that, and is expected to fail.
