# U4. The view actor's own copy of the rows was never audited

**How it showed.** Over ten minutes after a bit had flipped in a mirror, every view that the node loaded still had the wrong row.

**Cause.** A mirror has its own copy of each leaf that was written since it began, and the audit saw only the executor's tables.

**Fix.** No leaf of a mirror's own goes unchecked. It starts again at each audit and before each step of an upgrade, and whenever it is
replaced or dropped a job first compares those leaves with the executor's tables at the same position. A row that a change replaces is
compared with the change's own. A difference has the copy rebuilt, and so [its views loaded again](U3-view-keeps-wrong-rows.md). The
changes that are kept for resuming views, which had the same gap, now have a checksum each.

**Test.** The scenario `flipped_mirror`, the simulator's fault `MirrorFlip`, and `a_change_in_which_a_bit_has_flipped_is_given_to_no_one`.
The planted bug is `trust-any-mirror`.

**Cost.** A view actor does one more lookup and one hash for each change, and keeps 8 more bytes of it; this was not timed. A job reads each
mirror's own leaves once.
