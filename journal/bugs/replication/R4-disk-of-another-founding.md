# R4. One disk from before a cluster was founded again stopped it

**How it showed.** A lost cluster was founded again with its old secrets. One machine then came back on its old folder. The two sound voters stopped, and
`recover --accept-loss` elected the old history. Also found as D2 and K22.

**Cause.** The cluster's id comes from its secrets, and a second founding uses the same nodes, worlds and epochs. So the old copy's hello raised the
others' floors to an entry that they could never have.

**Fix.** A founding has a random id ([REPLICATION.md](../../../crates/replication/README.md#founding)). It is in every log before the first entry, and in every message between nodes.
Nodes with different ids get no link, ignore each other's word on lost disks, and say so.

**What is left.** A founding that no one asked for is [K22](K22-founded-again-unasked.md). Two foundings that were both made before format 5 have the same id.
An empty node that hears a stale disk before any sound one joins that disk's founding, and must be emptied again.

**Test.** `foundings::a_disk_from_before_a_cluster_was_founded_again_is_refused_and_stops_nothing`.

**Cost.** A new record in the log, and ten bytes in each message between nodes. A founding waits half a second, and an empty node has no link until its first flush.

**The original case, run again.** Both scripts now give `--found` with the old founding's id. The old disk then did no harm.
