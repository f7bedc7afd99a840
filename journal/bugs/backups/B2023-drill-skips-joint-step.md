# B2023. A drill passed where `restore --all` failed

**Found by** the second outside test of the operator's tools.

**How it showed.** The dry run said `checked`, and the restore could not make two worlds agree.

**Cause.** A dry run returned before that step.

**Fix.** A drill makes the same plan as the restore.

**Test.** `restore_plans::a_world_goes_back_no_further_than_is_allowed_and_a_drill_says_so`.

**Cost.** None.
