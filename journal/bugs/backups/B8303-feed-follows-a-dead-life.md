# B8303. A feed that was begun again just after a restore followed the replaced life for ever

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** `changes --follow` failed at a `restore --replace`, as it should, and was begun again a second later. It gave the undone rows again, and never a later change.

**Cause.** The new life has a folder for an archive interval or more before it has a log. A life with no log was passed over in the choice of the latest, and its folder was no news to the second feed.

**Fix.** The latest life of a name is not one that a later, unopened life has replaced (`cli/src/past/lives.rs`). `sql --at`, `export --at` and `history` then fail for a point after the new life's birth, and name `--life`. A feed that follows waits.
After a cluster's loss nothing marks the old life as deleted, and an unopened life may be another cluster's stub. So a feed also watches the unopened lives, and fails when one opens.

**Test.** `cluster/unopened.rs`, and `a_life_that_opens_is_news_to_a_feed_though_its_folder_was_there`.

**Cost.** A feed reads each life of its name once as it begins, and makes two more listings at each poll for each that is unopened.
