# B2003. After a restore to before a rotation, waiting calls ended with no attempt

**Found by** the second outside test of the operator's tools.

**How it showed.** The restore said nothing of secrets. `outbox release` ended a charge as `Unknown`, and the shop was never called.

**Cause.** A secret that did not open was taken for final.

**Fix.** The call waits until the secret is set again, or is removed. A restore lists the world's secrets, and says when they must be set again. The old key is gone, so nothing can open the secret itself.

**Test.** `restore_plans::a_world_that_is_restored_under_another_name_gives_up_nothing_that_waited`.

**Cost.** None.
