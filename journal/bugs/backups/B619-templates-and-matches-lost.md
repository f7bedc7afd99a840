# B619. After `restore --all`, templates made no matches, and old matches never expired

**Found by** the outside test of the operator's tools.

**How it showed.** Both came back as ordinary worlds, and a match's key was refused.

**Cause.** Their terms were only in the directory.

**Fix.** `WorldSettings` carries testers, quota and terms into the archive. A restore gives them back once the world is open, for which the directory has a new rule, `adopt_match`.

**Test.** `restored_settings::templates_matches_testers_and_quotas_outlive_their_cluster`.

**Cost.** A small file for each change of settings. A restore to an earlier time gives the latest settings.
