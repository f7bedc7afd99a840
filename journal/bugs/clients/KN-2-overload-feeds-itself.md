# KN-2. On a full network, clients keep moving, and that keeps it full

**Open.** It was reproduced, and two of its loops were weakened. It still outlasts its cause.

**Found by** benchmarks on starved machines. A later try, with too few processors alone, recovered in 4 s.

**How it showed.** A launch night of 100 worlds and 1,200 players with TLS ran on six nodes and four cores. All traffic shared one queue of 200 ms, with 135% of the calm rate, which was 55 Mbit/s.
For six seconds it had 30%. It then stayed full for the 36 s that were watched, with up to 1,700 new connections a second where 25 were usual. Without TLS, and with 600 busier players, the moves ended in 8 s in one run, and went on in another, on a busier machine.

**Cause.** Most of those connections were given up before they had opened. A client allowed 200 ms for three round trips, and grew patient only once *every* node that it knew had failed. So in a fleet, each client made many handshakes in vain.
The nodes also [kept losing their links](../replication/KN-36-links-flap-on-a-starved-machine.md), and closed their clients each time.

**What was done.** Once one node has been silent, a client waits eight times as long for any other that it was given or has reached before. The silent one gets no longer, so a plain failover is as quick as it was. All three clients do so.

| In the 36 s after the squeeze | Connections | Links lost, with the squeeze |
|---|---|---|
| e74c00ea | 20,430 | 714 |
| Patient clients | 13,226 | 433 |
| And patient links, in a debug build | 11,567 | 210 |

That is one run of each, on a machine that other builds kept at a load of about 60. It measured a first form of the rule, in which the wait grew with each silent node. That was dropped, since three unreachable addresses would have cost 9 s. Its links too were more patient than they now are.
Two runs of the final form and two of e74c00ea met a load of up to 300. Three of those never settled, and the one that did was an old one. So **the final form's gain is shown only by its tests.** Patient links alone did not lessen the moves, in two runs.

**What is left.** Calls that queued must still be carried, and the night's matches had raised the need to about 67 Mbit/s, so a full queue for a while is no fault. But clients are still made to move when nodes lose their links, they then try nodes that have no copy, and each new client starts impatient.
Trying the next node without giving up the first would waste less, and was not built.

**Tests.** `conformance::failover::nodes_that_are_all_slow_are_not_each_tried_and_given_up_on`, which was seen to fail for the Rust client, and that client's `one_silent_node_of_many_…`. `tests/known-bugs/full-size/kn2_churn_outlasts_its_cause.py` shows what is left: 331 connections a second from 10 to 30 s after the squeeze, where 28 were usual.

**Cost.** A second dead node in a row costs a client 1,460 ms or a little more, where it cost 200. The Rust client's test of its patience now expects that looser limit.
