# D11. A delete dropped all that the archive was still owed

**How it showed.** A world that was deleted and restored lacked its last seconds, or all that was written since its archive began
to fail. Also known as K9.

**Cause.** The copies, and their archivists, were dropped as soon as the directory said so.

**Fix.** The primary brings the archive up to date before it agrees to end the world, and again after the end, through the last
entry that any copy can have run. Only then is the directory told. A copy that has stopped at an input which it has never run
leaves that out, so that the archive can still be replayed to its end.

**Test.** `names::a_deleted_worlds_archive_has_its_last_write` and `names::a_world_is_not_deleted_while_its_archive_fails`.

**Cost.** While the archive fails, a delete needs `--force` and a rewind needs `--accept-loss`. A deletion waits for one or two
uploads.

**Found on review.** While `--archive` was being given to one node after another, a primary without it deleted the world at once, and the
others' backlog was lost. It now refuses, since pings say who has an archive. Test:
`names::a_primary_that_has_yet_to_be_given_the_archive_does_not_delete_a_world_that_others_archive`.
