# STALL-2. A new node never caught up with the directory

**Found by** [a long sweep of seeds](../../runs/two-hundred-thousand-seeds.md), in seed 40074377.

**How it showed.** A new node linked to the directory's three voters. Just then a fourth, newly seated, became the primary. Neither ever dialled the other.

**Cause.** A voter dials every listed node, so it must have had a wrong address, as it does if the new node has moved. An empty node, for its part, knew only those that it had been told of at its start.
That is inferred, since the seed cannot be run again. A scenario with those steps stalls in eight seeds of eight without the fix.

**Fix.** That of [B1102](../replication/B1102-moved-empty-founder.md): an empty node at a new address asks its peers for the voters' addresses.

**Test.** The scenario `joiner_moves_as_the_directory_does`.

**Cost.** None.
