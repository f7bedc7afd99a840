# B1114. A drain never ends beside a voter that has rebooted onto a stalled disk

**Open.** **Found by** seed 930019672 of b8bfb28a.

**How it showed.** Four nodes could vote, and node 2 was being drained. Node 1 rebooted, and its disk stalled for good. A minute later the directory still had its seat on node 2, and none on node 4. It served all the while, on nodes 2 and 3.

**Cause.** A change does not take the seat of a node that is within reach while a voter that stays has yet to be seated again (`is_premature`). Node 1 answers pings, but cannot write, so it is never seated.
With a fifth node, a repair would replace it. Without the reboot the drain ends. By reading, it also ends once node 1 is stopped.

**Why it is left.** The fix would be not to wait for a voter whose disk is failing. But a disk counts as stalled after 120 ms, and the wait is what keeps a silent joiner from stopping the world. So the fix needs a grace period inside replication, and no such change was tried this late.
Ending the drain would only swap one of two working voters for another. The operator is not misled, since the drain does not return.

**Test.** `a_drain_ends_beside_a_voter_that_has_rebooted_onto_a_stalled_disk` in the simulator's `scenarios/repairs.rs`, which is expected to fail. Its twin without the reboot passes.

Seed 950005262 of 2f98b0dfc is the same with a full disk.
