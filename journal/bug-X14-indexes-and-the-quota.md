# X14. A quota did not count indexes, so 9 MB of it held 1.6 GB

**How it showed.** A table had 16 indexes on a key of 504 zero bytes.

**Cause.** Only packed rows were counted. Each index holds its key and the primary key, and a zero byte doubles in a key.

**Fix.** Every tree keeps the sum of its entries' sizes, with 4 bytes for each. That follows from the rows and not from the tree's shape, so a copy that
was loaded from a snapshot agrees. From revision 5, whatever that adds to the rows counts towards the quota beyond its first MiB: in a call, an import, a
restore and an upgrade. It is in `used_bytes`, and so in placement too.

**Tests.** The last two in `world/tests/scenarios/bulk.rs`. The store's model checks the sum after every step.

**Cost.** A world's `used_bytes` rises when it reaches revision 5, and one that was near its quota may then be over it. Deletes still work. The simulator's worlds
stay within the free MiB, so its model knows nothing of this.
