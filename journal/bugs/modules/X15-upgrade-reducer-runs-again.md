# X15. Changing a world's ceiling ran its upgrade reducer again

**How it showed.** The live module was published with another ceiling, and gave its gifts twice.

**Cause.** A publish counted as a repeat only if its terms were the same too.

**Fix.** From revision 5, a switch to the same bytes changes the terms and runs no reducer.

**Test.** `a_new_ceiling_for_the_same_module_runs_no_upgrade_reducer`, in the cluster tests.

**Cost.** Nothing.
