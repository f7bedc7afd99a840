# KN-36. Two starved voters kept losing their link, and committed nothing for 10 s

**Found by** the fault test, at seed 77127, after a wipe on a machine with a load of 230.

**The try at reproducing it.** That seed's wipes ran for 50 s with forced batching, on two cores of a machine with a load of over 200, and with the data in memory. Liveness held, at e74c00ea and with the fix. So the stall itself was not reproduced, and the publish that hung beside it was not tried.
The flapping was: six nodes on two cores lost a link 205 times in a night of two minutes, and on [a narrow network](../clients/KN-2-overload-feeds-itself.md) 714 times.

**Cause.** A peer was given up on after 160 ms, however often it had come straight back. Each loss deposes primaries and closes clients, which is more work for what was only too busy. One lost packet is enough, since TCP repeats it after 200 ms.

**Fix.** A second false alarm within five seconds doubles a link's timeout, and five calm seconds halve it. A node's only peer gets up to eight times as long, since no one could take its place. Any other gets twice. At first all got eight, which [slowed failovers](B3109-slow-failover-after-flaps.md).

**Tests.** `slow_peers::a_starved_peer_is_not_given_up_on_again_and_again`, and the unit tests of `peers/patience.rs`.

**Cost.** Just after a link has flapped, a failover takes 0.35 s in place of 0.18. A connection that is silent for a whole second is still replaced.
