# B8301. `restore --all --replace` with too early a time deletes every live world

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** On a young cluster, `--at '1h ago'` exited with 1 and "the archive has no worlds at that point". The cluster was empty afterwards.

**Cause.** No directory had begun by then, so an empty listing of the folders stood in for one, and became a whole cut. Only the report looked for emptiness, after the record.

**Fix.** Only a plan that has passed [the check](../../decisions/checked-restores.md) is fenced or recorded, and a plan that restores nothing does not pass. `--replace` never goes by a listing. The worlds that go with no successor are named, by the dry run too.

**Cost.** `--all --replace` to a time before revision 8 is refused. An empty cluster still takes it, and so do worlds by name.

**Test.** `restore_checks::a_time_before_the_first_world…`, `the_worlds_that_go_with_no_successor…` and `a_listing_of_an_old_archive…`.
