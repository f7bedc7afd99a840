# N11. The last snapshots of a world that no listing named were erased

**How it showed.** The directory went back to before a world was made. A node that had lost its log, and had that world's only snapshots, removed them.

**Cause.** Only a copy with a log was set aside. Files without one were taken for the remains of a copy that had been dropped.

**Fix.** Such snapshots are removed only if their world has been deleted, or its listed voters are of the same era and no earlier a configuration. Any other is set
aside, with a log of its own (`Strays` in `replicator/copy/loss.rs`). That also covers a world that is listed, and has gone on after a loss without this node.

**Test.** `accepted_losses::the_last_snapshots_of_a_world_that_is_no_longer_listed_are_set_aside`.

**Cost.** The files take room until an operator removes them. While they are set aside they need that room twice.
