# B3809. Two founders that had moved and had new disks never linked

**Found by** the outside check of the fixes at aa8f46cd. In 8c3baee4 and 495c5681 the nodes do not even become ready, as in B3501.

**How it showed.** Founders a and b each got a new peer address in their own `--member`, one at a time. Later each got a new disk, one at a time. All three nodes were ready. When c then stopped, a and b took no write, and each might advise `reprise node lost` for the other. In one run of five, the nodes did not all become ready even with c up.

**Cause.** Only a node that has moved dials the addresses that the directory lists, and only a founder's folder knew that it had moved. So each dialled the other's old address from `--member`.

**Fix.** From revision 7, the directory notes each founder that reports an address, in the table `moved_node`. A founder that finds itself there dials as it did before it lost its disk. One that moved earlier is noted once the revision has risen.

**Options that were not built.** Every founder could dial the listed address once the given one fails. But that gets round a route that an operator has chosen: see [the decision](../../decisions/changing-addresses.md).
Nor can a founder tell by comparing addresses. A listed address that differs from the given one is just what a cluster with proxies has, in which no one has moved.

**Test.** The scenario `two_moved_founders_get_new_disks`, for the planted bug `new-disk-forgets-a-move`. The finder's script passes.

**Cost,** by reasoning. One table and one rule in the directory, and one input for each founder that moves. Founders that both moved and lost their disks before revision 7 still need `--peer`.
