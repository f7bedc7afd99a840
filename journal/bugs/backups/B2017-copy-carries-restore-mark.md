# B2017. A copy could carry the setting `reprise-restore`, and `restore --all` then failed

**Found by** the second outside test of the operator's tools.

**How it showed.** "Cannot replay `copy`", with every world live.

**Cause.** A lone restore carried every setting.

**Fix.** A lone restore or a fork removes that one.

**Test.** None in the repository's harness. The script `copy_carries_restore_mark.py` shows it.

**Cost.** None.
