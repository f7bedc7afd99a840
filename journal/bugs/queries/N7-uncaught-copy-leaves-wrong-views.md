# N7. A view keeps the wrong rows of a copy that ended before it was caught

**How it showed.** A bit flipped in a row, a client loaded it, and the node was killed before its audit. The client resumed its view on another
node, and still showed the wrong balance after the row had been written again.

**Cause.** A [doubt](../storage/U3-view-keeps-wrong-rows.md) is logged only once some copy is known to have been wrong. Here none ever is.

**Fix.** No row that another copy gave is built on for good.

- Between 15 and 30 seconds after a resume, each of the three clients swaps all its queries for the same ones. That replaces every row, calls back for
  what differs, and misses no event.
- A node holds both views during that swap, and may have no room to. So after two attempts the client leaves its link, and loads the view without resuming.
  If that is refused for ten seconds too, it empties the view and says so, while it goes on asking. At first it kept the rows for as long as that took.
- A client that does not give `?minor=1` does neither. The node resumes only its events, sends its rows afresh, and says that the view was reloaded (`Watch::needs_rows`).
  At first a view of over 1 MiB lost those events, since its rows did not fit a resume's budget. Now they are kept while the rows are loaded.

**Test.** The three stories of `conformance/refreshing.rs`, for all three clients, and the two of `older_clients.rs` that count events.

**Cost.** Every resume is followed by one load of the view: for 5,000 players, about 330 a second for 15 seconds. On a slow link, updates wait behind it. A view that cannot
be held twice costs a reconnection, and the events during it. Older clients all load their rows at the failover itself, and are told that they may have missed events. They have missed
none that a resume would have given.
