# B1103. A world archived nothing, if its voters had died during a snapshot of the directory

**Found by** a seed of the simulator, and then on real nodes.

**How it showed.** With the directory down, writes were acknowledged and never archived.

**Cause.** Only a confirmed directory could name the archive, and an unproven snapshot is confirmed only by a round.

**Fix.** An unconfirmed one will do if the world's own state has the same name and nonce.

**Test.** `archiving::so_they_do_if_they_died_before_their_snapshot_of_the_directory_was_marked_as_proven`.

**Cost.** None.
