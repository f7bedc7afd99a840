# B9001. Failed timers counted towards no cap

**Found by** the outside test of the limits at 2f4e801e.

**How it showed.** On a node of 2,000 MB, twelve worlds each set 190 MiB of timers that failed. The node counted about 40 MiB, refused nothing, and held 3,200. Two snapshots took it past 4,400.

**Cause.** A world keeps up to 256 MiB of failed timers, in whatever its quota or its cap leaves free. No node counted them, so none ever set that cap.

**Fix.** They are part of a copy's [`unweighed_bytes`](B9003-constants-are-not-counted.md), and of the size by which the largest worlds are capped first. A cap then shrinks their room, by the rule that was there already.

**A first try** counted them once. The node then stopped at 1,506 MiB, and still took 3,708 for two snapshots, since a snapshot's header is encoded and read back whole. So a node sets three more copies aside when it works out its caps.
The second try counted those copies everywhere, which caused [B9951](B9951-failed-timers-keep-worlds-asleep.md).
Writing them in blocks would let that go back to once, but changes the format of snapshots.

**Test.** `uncounted::failed_timers_count_towards_a_nodes_memory`.

**Cost.** Failed timers that no one puts back or drops can now keep a node full, and a full node discards new ones sooner.
