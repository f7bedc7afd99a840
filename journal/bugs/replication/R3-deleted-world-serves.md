# R3. A deleted world went on acknowledging writes beside its successor

**How it showed.** Two voters were cut off, or down, while their world was deleted and made again. They then acknowledged writes
under the name, which no world kept. Also known as P10 and K3.

**Cause.** A deletion was only a row in the directory, and a world serves without the directory.

**Fix.** The primary commits `Check::End` before the directory is told (`replicator/ending.rs`). No copy runs that entry or any
later one, so no voters can answer a call or a fresh query. The end is ordered only once the primary has said that it is ready, so
a deletion that cannot be done changes nothing, and names `--force`. If the node that asked goes away, the primary tells the
directory itself. Nothing waits for an executor.

**Test.** `names::a_world_whose_voters_are_away_keeps_its_name_until_they_are_declared_lost`, and the scenarios
`deleted_while_cut_off` (with the planted bug `delete-without-end`) and `deletion_cut_short`. The simulator no longer keeps what a
deleted world says from its clients, until another world takes the name.

**Cost.** Availability: a world with no primary is deleted only with `--force`. A deletion takes one more commit. A new kind of
check in the log, and two messages between nodes.

**Found on review.** A deletion that was cut short was never finished if the primary could not reach the directory, so the world neither
served nor went. Any voter now finishes it after a while. Test: the scenario `ended_far_from_the_directory`. What `--force` left open is [N10](../fleet/N10-forced-deletion-left-voters-serving.md).

**The original case, run again.** Its three scripts are now refused at the delete, even with `--force`, so each brings back all but one voter for that step. Nothing was acknowledged under the old name afterwards. With `node lost` in its place, two voters that had been down acknowledged nothing either; two that ran on behind a cut took 50 writes, as N10 says they can.
