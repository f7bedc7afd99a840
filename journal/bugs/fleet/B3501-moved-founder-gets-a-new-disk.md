# B3501. A founder that had once moved did not rejoin with a new disk

**Found by** the outside check of the core at 38b04800, in a storm. 495c5681 has it too.

**How it showed.** The first founder changed its peer address in its own `--member`. Later it got a new disk and the same flags. It never became ready, and suggested `cluster init`.

**Cause.** A founder leaves the dialling to later founders unless it has moved, and only its old folder knew that it had. The others dialled the address in their `--member`.

**Fix.** A founder that has no link to a later one three seconds after its start dials it, for as long as the process lasts. It uses only its own `--member` list.
One that finds every founder empty stops again, so a slow first start changes nothing in a cluster in which no one has moved.

**Options that were not built.** The others could dial the listed address too, but the directory does not say whether that came from a move: see [the decision](../../decisions/changing-addresses.md).
Dialling only while the folder is empty would fail at the next restart. If both ends always dialled, ordinary starts would make links that are replaced at once.

**Test.** The scenario `moved_founder_gets_a_new_disk`, which also restarts the replacement.

**Cost.** Each start of such a founder takes three seconds longer than with `--peer`. Founders that restart over three seconds apart may both dial, and one link is then closed.
