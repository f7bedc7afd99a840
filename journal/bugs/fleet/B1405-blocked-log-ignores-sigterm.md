# B1405. A node whose log reader had stalled ignored SIGTERM

**Found by** the outside review of the design. With standard error a full pipe, six signals in 30 s did nothing.

**Cause.** Each thread wrote its own lines, among them the one that decides when the process ends.

**Fix.** One thread writes the log, from a queue of 65,536 lines. Further lines are dropped and counted. Panics use the queue too. A process that is ending waits a second for it, and one that has failed exits even if it cannot say why.

**An attempt that failed.** The queue was first a bounded channel, which takes its 2 MiB at once. `deleted_worlds_do_not_pile_up_in_memory_whether_or_not_a_node_restarts` caught that.

**Test.** `stops::it_ends_though_nothing_reads_its_log`.

**Cost.** A process that is killed or aborts may lose the lines of its last moment.
