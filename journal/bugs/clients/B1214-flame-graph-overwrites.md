# B1214. `replay --flame-graph` overwrote the user's own page

**Found by.** The outside test of a studio's daily work.

**How it showed.** `index.html` was replaced.

**The cause.** It wrote without looking.

**The fix.** It replaces only an empty file or a flame graph.

**The test.** `cluster/flame_graphs.rs`.

**What it cost.** None.
