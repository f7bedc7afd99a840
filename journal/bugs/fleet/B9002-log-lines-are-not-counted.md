# B9002. Modules' log lines counted towards no cap, and took up to 8 MiB in every world

**Found by** the outside test of the limits at 2f4e801e.

**How it showed.** On a node of 1,500 MB, 300 worlds each logged 4,096 lines of 2,000 bytes. The node counted under 800 MiB, and held 3,300.

**Cause.** A copy bounded its lines by their number alone, and did not count them.

**Fix.** Lines beyond 128 KiB count as memory that the copy can give back, as a module's touched memory does. A node that is short has each copy drop them, before it caps any world. The last error is still kept.
`dropped` in the answer about a log is now what the copy has dropped, and no longer a guess from the number of lines.

A fixed bound in bytes would have cost a game its lines on a node with plenty of room, and would still have grown with the number of worlds.

**Tests.** One beside `Logs`, and `uncounted::long_lines_of_the_log_go_when_the_node_is_short_of_memory`.

**Cost.** A node that is nearly full keeps about a thousand short lines of each world.
