# B3805. B3401 remains for a match that pays through a web service

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 has it too. In 495c5681 the scene cannot be set.

**How it showed.** After `restore --all --at T --except annex`, a restored match pays its prize by an HTTP call and expires. `restore --all --at T` revives it. Once its outbox is released it pays again, under another idempotency key. If both runs are to `latest`, it pays once.

**Cause.** `resumed_cluster` takes a run for a second one only if a restored world has exchanged messages. HTTP calls and play do not count.

**Fix.** `restore --all` is refused if it would pass over a deleted life which was restored in the same cluster and to the same point as a live world, and whose log has any message, call or webhook. That holds whatever time the second run asks for.
It names the world, and `--except` or `--accept-loss` goes on.

To leave such a world out unasked was weighed and dropped. An operator who deletes some worlds to take them to that time again would get exit status 0, and no worlds.

**Test.** `restore_steps::a_second_run_does_not_bring_back_a_world_that_has_called_a_service_and_gone_since_the_first`.

**Cost.** One who restores to a time, plays, deletes every world and restores to that very time again needs the flag if that last run is interrupted. That is reasoned.
