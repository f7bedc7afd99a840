# B1804. A node that ran with `--reader` voted, if its name was once a voter's

**Found by** the outside test of the core.

**How it showed.** Node d joined, was wiped, and was started with `--reader`. It was ready, logged nothing on that, and voted in 6 of 8 new worlds.

**Cause.** A node's duty is fixed when it is first listed. A later join compared only the addresses, and a restart compared nothing, so the flag was ignored.

**Fix.** A node that joins compares its flags with its row, and exits if they differ. It keeps the duty in `node.json`, so a restart with `--reader` or `--every-world` is checked without asking anyone.
A reader may still restart without its flag, since the manual asks for that only as it joins.

**Not chosen.** Refusing in the directory's rule for joining: that needs a revision, and a restart never reaches it. Changing the duty on the node's word: a slip in one file would then take a voter's seats away.

A `node.json` of an earlier release has no duty. Such a node learns it five seconds after its start. If the flags differ it logs an error and runs on, since a rolling upgrade may by then have stopped the next node.

**Test.** `identities::a_voter_cannot_be_started_as_a_reader`, which fails without the comparison. In the finder's script the node now exits.

**Cost.** None.
