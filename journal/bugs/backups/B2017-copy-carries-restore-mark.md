# B2017. A copy could carry the setting `reprise-restore`, and `restore --all` then failed

**Found by** the second outside test of the operator's tools.

**How it showed.** "Cannot replay `copy`", with every world live.

**Cause.** A lone restore carried every setting.

**Fix.** A lone restore or a fork removes that one.

**Test.** `restore_plans::a_copy_is_no_part_of_the_unfinished_restore_that_opened_its_original`.

**Cost.** None.
