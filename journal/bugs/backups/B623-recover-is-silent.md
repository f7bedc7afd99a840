# B623. `recover` does not say that it gives up a whole world, or opens a closed one

**Open.** The outside test of the operator's tools found it. If the directory's loss is accepted, a world that the surviving node never heard of is gone, and one that was closed meanwhile is open. `recover` walks only the worlds that the nodes list.

The archive now has what it would need: each life's cluster, and its settings by the directory's era. No fix was tried.
