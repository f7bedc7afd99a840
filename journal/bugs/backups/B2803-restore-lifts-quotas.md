# B2803. A restore dropped a quota that came from a token or a template

**Found by** the third outside test of the operator's tools.

**How it showed.** A tenant's world of 2 MB had 32 GB after the owner's `restore --all`.

**Cause.** Only the quota that the directory has for a name was carried.

**Fix.** Without one, the replayed state's own is, as in a rewind.

**Test.** `restore_sequels::a_quota_that_a_token_granted_outlives_its_cluster`.

**Cost.** It becomes the name's quota, so it outlasts the world and overrides a later grant, until the owner removes it.
