# B9951. One world's failed timers kept every other world of its node asleep

**Found by** the outside test of the fix to [B9001](B9001-failed-timers-are-not-counted.md), which caused it. No release had it.

**How it showed.** A world had 210 MiB of failed timers, on a node of 900 MB that held 300. The node counted 858, and tiny sleepers never woke. Once that world slept it could not wake either, so its timers could not be dropped.

**Cause.** The copies that a snapshot makes were counted as if the world held them, and so also in the queue for memory.

**Fix.** A copy counts its failed timers once. The three further copies only lower the room by which the node's worlds are capped.

**Test.** `uncounted::failed_timers_count_towards_a_nodes_memory` bounds the figure that the queue uses.

**Cost.** Worlds with many failed timers that wake together can pass the node's memory while they load.
