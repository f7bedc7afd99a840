# B8201. A keyed call ran twice, because an outage in which every call was refused aged its receipt

**Found by** the outside test of the core at 2f4e801e.

**How it showed.** A player retried a keyed call throughout an outage of a receipt's lifetime, and the first retry afterwards ran it again. In one scene two disks were full. In the other the world waited for `accept-clocks`, and then lost its primary.

**Cause.** Receipts age by samples that each copy takes while its world serves. That was judged by a list of its own: a majority in reach, no dispute, and no entry stuck in the log.
Gateways refuse calls for other reasons too, and then nothing is logged, so nothing is stuck. And a replica took samples while its primary was logging nothing.

**Fix.** A sample now needs the status by which this copy's own gateways pass a call on, `Service::takes_calls`. So every refusal by a copy stops the count, including those for a fence and for a lost second voter, which had the same fault.
A primary takes its sample at the place where it would log the call. A replica cannot know that its primary would, so it needs proof: the world has run an input since its last sample.

**Another way.** Only primaries could take samples, and a new one rely on the marks in the log. But a primary logs no marks once it has a lifetime of samples. After each failover a busy world would keep twice as many receipts, and might refuse callers for room.

**Tests.** The scenarios `receipts_outlast_full_disks` and `receipts_outlast_a_wait_for_clocks`, and `a_replica_counts_only_the_time_in_which_inputs_run`.
The first passed without the fix in two versions, since a cap or a mark of service got stuck and hid the fault. It now has both logged beforehand.

**Cost.** After a failover, a world that had under one input in five seconds keeps its receipts for up to ten minutes more.
