# B5001. A restore left out a world whose archive lacked its module, and exited 0

**Found by** CI, when `a_time_that_has_passed_a_drill_still_does_once_the_last_node_has_stopped_serving` failed. It had passed 17 runs of 17, and failed 2 of the next 200.

**How it showed.** A world is published, and its primary dies before its first segment is sent. A drill to the present passes, and lists the world as `unopened`. A moment later the archive has the world, and the same drill fails, since no one has vouched for it.
The second answer was right. A real restore at the first moment would have left out a world that had a module, and said that it had none. So it did if a world's whole log had gone from the archive.

**Cause.** A world with a module must reach the time, or be known to have been idle. A life with no module (B611) was asked for neither.

**First fix.** The same rule holds for such a life, unless it was deleted or its cluster is known to have been lost. To its end, it must have every entry that a node has seen in the archive. To a time, it must reach that time or have been idle, if it had been created by then. A birth has a time for that.

**Options that failed.**
- Only having the test wait for the archives would have hidden the wrong answer. It waits now as well, since a world whose birth has not arrived cannot be known of.
- Failing every life that does not reach the time would fail the drills of a busy cluster, whose newest match never has a log yet.
- Taking the first entry's time for the birth's misses a life with no log, which is the usual case.

A second reader found two faults in the first fix. If the name had an earlier life, that was restored in the place of the one whose log had gone. And a lost cluster's world that never had a module failed a later restore, if that cluster's other worlds were live again and so not in the plan. Both are mended. So are two more honest restores that an outside check saw fail, [B5102](B5102-bare-world-fails-later-restores.md) and [B5104](B5104-bare-world-fails-a-recent-drill.md).

**What was left** is the archive's lag (KN-14). A world is still left out if it was published after its voters' last word, if the archive has no birth of it, or if it has only that and no time is asked for, or if its nodes restarted before they could write the birth, which then has a later time. So it is if it was deleted after the time and its whole log has gone since.

**Its cost.** A birth has a few more bytes, so archives of unreleased builds no longer open. A world that never had a module is read twice. That is reasoned, and not measured.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. There is no class of unopened worlds. The directory lists the world, and it is restored or the command fails. The directory and each listed world must be vouched for until the time, or until the margin before the last heartbeat. Within that margin a world whose archive has no module is made again, empty, which is the archive's lag.

**Test.** In `crates/past/tests/stories/restores`: `vouching::a_world_that_is_published_after_its_archive_has_stalled_is_not_taken_for_empty` and `nor_for_a_directory_that_may_lack_a_world`, which fail without the rule `Vouching`, and `a_world_whose_log_has_gone_is_not_said_to_have_had_no_module_nor_replaced_by_its_last_life`.

**Cost.** None beyond that of the design.
