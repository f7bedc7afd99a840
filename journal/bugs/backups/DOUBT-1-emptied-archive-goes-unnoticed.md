# DOUBT-1. A sleeping world was not sent again to an archive that had been emptied

**Found by** one run of `restored_settings::an_archive_that_is_emptied_gets_a_sleeping_world_again_and_that_it_is_closed`, on a very busy machine.

**How it showed.** Both replicas raised the alarm. The primary never did, and only it sends a snapshot, so the world could not be restored.

**Cause.** Reading found two races, and either would explain it. Which one struck is not known.

- A node looks for its last heartbeat, and then writes the next. If the archive is emptied in between, the new one hides that.
- A survey that had begun before the node noticed was taken to settle the doubt.

**Fix.** A node's first heartbeat comes with a file that later ones do not write, and it looks for both. A survey settles only the doubts from before it began.

**Test.** `a_heartbeat_that_is_on_its_way_does_not_hide_that_the_archive_was_emptied` and `a_doubt_outlasts_a_survey_that_began_before_it`, which are unit tests.

**Cost.** One empty file for each node.
