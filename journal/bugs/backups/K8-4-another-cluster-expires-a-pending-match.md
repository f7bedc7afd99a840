# K8-4. A cluster expires a match's archive that another cluster has left pending

**Open.** **Found by** [the last check of restores](../../runs/last-losses-of-restores.md) before 2f4e801e.

**How it shows.** Two running clusters share an archive, which the manual advises against. One leaves a match of the other's pending. The other ends that match, and removes its folder after the retention.

**Cause.** Only a cluster's own directory can spare a match.

**No fix has been built.** Three were weighed.

- *Read the other cluster's directory.* The directory's primary would have to replay it.
- *Spare each match that was born before another cluster's last heartbeat.* That is safe, and costs a lost predecessor nothing. But no match would ever expire beside a second cluster that runs on, or beside one stray node.
- *Have the cluster that records a pending name mark its source in the archive.* That is exact. It needs a new kind of file, and a rule for when the mark goes.

**Test.** None yet.
