# B9407. A tenant sheds the owner's quota by deleting its pending name

**Fixed.** **Found by** the outside test of tokens and closed worlds at 2f4e801e.

**How it showed.** After `restore --all --except tenant-1`, the tenant deleted that name and published it again. It had 32 GiB, and not 2 MiB.

**Cause.** The quota was only in the pending row until the filling.

**Fix.** From revision 9 the record enters a name's quota as it reserves the name (`pending_names_keep_quotas`).

**Cost.** A name that was already pending when the cluster reached revision 9 is as before.

**Test.** The scenario `a_name_keeps_the_quota_that_its_restore_brought_although_a_token_frees_it`.
