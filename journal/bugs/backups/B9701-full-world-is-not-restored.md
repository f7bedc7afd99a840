# B9701. A full world under the nodes' default quota cannot be restored

**Fixed.** **Found by** the outside check of recovery at 2f4e801e.

**How it showed.** Timers took a world 67 bytes over `--world-quota-mb`, as they may. The dry run passed. `--replace` deleted the world and failed with "would pass its quota", as did `restore --all` after a loss.

**Cause.** The owner's filling was given ample room only if the name had a quota of its own.

**Fix.** It is given that room under the default too, which is put back before the opening.

**Cost.** Two more entries in such a world's log. A copy of such a world, or a token's restore, is still held to the quota, and is refused before anything changes.

**Test.** `restore_checks::a_world_that_is_over_the_nodes_quota_comes_back_whole_and_under_that_quota`.
