# N106. A wrong copy of the directory can raise a world's revision too soon

**This is fixed:** see [the agreed revision](../../decisions/agreed-revision.md). What follows was written while it was open.

**How it showed.** At `0eb7221f`, seed 1300008148 breaks `revisions`: "world 1 goes on to revision 5 ahead of the directory". One node's copy of the directory was made to run a call wrongly, just as a node with an old binary joined.
That copy alone went on to revision 5, and before it was caught, its node raised a world that it led.

**Cause.** A primary takes the cluster's revision from its own node's latest listing, before a majority has borne that out (`ceiling` in `replicator/revisions.rs`).

**The harm,** by reading. A rise cannot be undone. Every holder of that world could run the new revision, and an older binary refuses the world, so nothing is lost.
But the old node cannot take that world, and a holder that goes back to its old binary cannot serve it.

**Fix to try.** Go by `agreed_listing`, and wake idle worlds when its revision rises. `beginning.rs` has the same mistake. The steward, `departures.rs` and the gateway's `errand/publish.rs` read the same listing.

**Test.** `tests/known-bugs/simulator/failing_seeds.py`, which is expected to fail. Any change to simulated code may reshuffle the seed, which is no fix.
