# B2009. If the cluster was lost during a rewind, `restore --all` left the world out and exited with 0

**Found by** the second outside test of the operator's tools.

**How it showed.** It printed `deleted`, and restored only the spare.

**Cause.** A rewind's deletion leaves the same mark as an operator's.

**Fix.** A deleted world whose spare was never deleted fails, with the command that restores it.

**Test.** `restored_settings::a_world_whose_rewind_is_unfinished_does_not_pass_for_deleted`.

**Cost.** None.
