# B2005. `restore --as` gave up the world's messages to itself

**Found by** the second outside test of the operator's tools.

**How it showed.** Its message and its charge both ended as `Unknown`.

**Cause.** The message waited in the queue of the old name. The charge is [B2003](B2003-restored-secret-does-not-open.md).

**Fix.** If no world has the old name, those messages move to the new one.

**Test.** `restore_plans::a_world_that_is_restored_under_another_name_gives_up_nothing_that_waited`.

**Cost.** They stay where they are if the world also has messages waiting for the new name, since two queues cannot be joined.
