# B8314. A restore to a time that an accepted loss had given up gave the state from before it

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** `recover --accept-loss` gave up a write and a world, which the archive had. `restore --all --replace --at`, with a time just after those, exited with 0 and lacked both.

**Cause.** The last era was asked first. It begins with the log that was kept, and has no input from there to its own first, so it seemed to have been idle.

**Fix.** Such a time is refused (`past/src/given_up.rs`), in restores, copies and time travel. If an earlier era goes on beyond the state that was found, and the later one has no input of its own by then, the two are compared at that time.
The error names the last point that was kept, and the life that has the rest. Reading the earlier era instead was not built: the restored world would have a log that its peers have not seen end, which is B8306.

A loss that gave up nothing, or nothing that the archive has, leaves every time restorable. The planner also looks back from the point by a margin, and there it means what was kept.

**Test.** `a_time_that_an_accepted_loss_has_given_up_is_refused_and_those_around_it_are_not` and `a_loss_that_has_given_up_nothing_leaves_every_time`, in `past/tests/stories/restores/unreadable.rs`.

**Cost.** A second replay for a time between a loss and its acceptance, and one listing for other times of a world that has had a loss.
