# K34. No receipt expired while every primary was under ten minutes old

**How it showed.** A node was restarted after every eight minutes. A receipt outlasted 32 minutes of service, and in the end keyed calls would have been refused.

**Cause.** [The time served](../../decisions/world-time.md#the-receipts) was counted only in a process's memory.

**Fix.** From revision 5, a primary whose process has yet to count a whole lifetime logs `Served` after each 30 s that it has seen the world serve. The world
keeps its time at the last 21 of those marks, in its snapshots too, and a receipt from before the oldest may go. A mark names the one that it was
measured from, so two primaries cannot count the same seconds. No calendar has a say, as before.

**Tests.** `a_receipt_expires_although_no_process_lives_for_its_lifetime`, in `cluster/clocks.rs`, and one in the world's `keyed.rs`. The simulator checks the age of all that is dropped.

**Cost.** A new kind of input, and some 20 entries in the log of each world that has receipts, after its primary's process starts. Service by a process that lives for under 35 s is not counted.
