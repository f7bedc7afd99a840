# B1302. When the archive lost its files, sleeping worlds were not sent again

**Found by** the outside test of stores and rewinds.

**How it showed.** No alarm rang, and `restore --all` exited with 0 without the world.

**Cause.** A sleeping copy never looked.

**Fix.** A node whose heartbeat has gone has all its copies survey the archive, and sleepers take turns to wake. The daily wake surveys too.

**Test.** `restored_settings::an_archive_that_is_emptied_gets_a_sleeping_world_again_and_that_it_is_closed`.

**Cost.** If only one sleeping world's files go, its nodes notice within about a day.
