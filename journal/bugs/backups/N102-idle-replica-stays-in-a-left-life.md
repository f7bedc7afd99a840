# N102. A replica of an idle world stayed in a life that the primary had left

**How it showed.** `lives::a_later_image_does_not_go_on_in_the_life_that_an_earlier_one_began` failed once, on a loaded machine. Every disk had been put back, so the primary began a new life in the archive.
It lost its place a moment later, and its successor began another. The fork and the restore were right, but the copies never agreed on the life. The logs show both lives being begun, and not which copy stayed behind.

**Cause.** A copy hears of a later life only when it looks thoroughly, which a replica did in every twelfth round. An idle world has no rounds, so its status named the old life for good.

**Fix.** When its world has fallen idle, a replica too looks thoroughly, once for each primary (`is_last_survey_due`). If a primary leaves a life later than that, an idle replica still hears only when play goes on.

**Test.** `lives::a_replica_of_an_idle_world_follows_a_new_primary_to_a_later_life`. It fails on a build from before the fix.

The test that first failed also had a race of its own, in 4 runs of 41. It stopped every node once the branch had its log, which can be before it has the snapshot that the log follows, and later read that branch.
It now waits until the branch can be read before leaving it, and its assertions are the same. It then passed 38 runs of 38, in one of which it had to wait.

**Cost.** One more listing of the archive by each replica, after each start or change of primary.
