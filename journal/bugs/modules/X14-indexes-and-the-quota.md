# X14. A quota did not count indexes, so 9 MB of it held 1.6 GB

**How it showed.** A table had 16 indexes on a key of 504 zero bytes.

**Cause.** Only packed rows were counted. Each index holds its key and the primary key, and a zero byte doubles in a key.

**Fix.** Every tree keeps the sum of its entries' sizes, with 4 bytes for each. That follows from the rows and not from the tree's shape, so a copy that
was loaded from a snapshot agrees. From revision 5, whatever that adds to the rows counts towards the quota beyond its first MiB: in a call, an import, a
restore and an upgrade. It is in `used_bytes`, and so in placement too.

At first that took old worlds past their quotas when the revision rose, some by several times, and there timers and disconnects fail and are consumed.
So what the indexes use at that moment is added to the world's quota, until one is next set. It is in snapshots and in the hash.

**Tests.** The three about indexes in `world/tests/scenarios/bulk.rs`. The store's model checks the sum after every step, and the simulator has a game that goes beyond the free MiB.

**Cost.** A world's `used_bytes` rises when it reaches revision 5, and a restore or a fork of it may need a larger quota.
