# B4705. A publish to a pattern made lasting worlds of matches that expired meanwhile

**Found by** the outside check of the core. Release 495c5681 has it too.

**How it showed.** With an expiry of 5 s, `reprise publish --world 'vale*'` left over 40 empty worlds, whose keys were refused from then on. A match that expired after its plan stopped the rollout.

**Cause.** The command kept only the names from the list of worlds, and a publish to a free name creates a world.

**Fix.** A pattern's worlds keep their nonces, so none is created. If a request to one of its matches fails, and the directory no longer has that match, a publish or an import notes that and goes on.
A stage that has lost all its worlds so has tried nothing out, and the next has the same size.

Any other world that has gone stops the command. It may have been replaced by a restore, and to pass over it would leave it on the old module unnoticed.

**Tests.** `cli/tests/cluster/patterns.rs`, against a pretended node. All three fail without the fix.

**Cost,** reasoned. One more request for each match that has expired. An import to a pattern now stops at a world that has been replaced since the command began.
