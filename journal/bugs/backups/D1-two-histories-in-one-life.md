# D1. The archive kept the history that was given up, and dropped the new one

**How it showed.** After `recover --accept-loss`, or with all three disks put back from images, a fork and a restore lacked acknowledged writes and had
others that had been given up. No alarm rang. Also found as P8.

**Cause.** A segment is named by its indexes alone, and a log that goes back uses those again. A copy took any segment that covered an index for its own entry.

**Fix.** One life holds one history. A life is now the nonce, the era of the copy's last committed entry, and a branch, so a forced election begins a new one
with no word between the copies. Apart from that, a copy counts nothing as archived, and sends nothing, until it has compared the last archived entries that it has too
with its own (`archivist/look.rs`). If they differ, the primary raises the alarm and begins the next branch, and the replicas find it by listing. If retention has left
nothing to compare, the proof is another: the archive was ahead of the primary's log, and the primary then made and committed the next entry itself.
A copy that is merely behind, or deposed, can show neither. `fork` also compares its replay with the live world's hash.

**Test.** `lives::after_an_accepted_loss_…`, `lives::a_world_whose_disks_all_go_back_…` and `lives::so_it_does_if_…`.

**Cost.** A look reads the last segment or few, where it only listed them, so each replica reads one every four intervals. A new life takes a whole snapshot.
Files keep their format, and a world that has never accepted a loss keeps its folder. Earlier releases do not see the folders of later eras. Two running clusters that were cloned from the same
disks, and share an archive, keep leaving each other's lives, with an alarm each time.

**Found later.** A copy that had objected as a replica did not log that it left the life once it was the primary, since its alarm was already ringing. Now it does.
