# `recover` said that nothing had crossed, when it had not looked

**Found by** [the hunt for tests that fail by chance](../../runs/tests-that-failed-by-chance.md).

**How it showed.** On a crowded machine, `outside_losses::an_accepted_loss_lists_what_crossed_from_the_archive` failed in 12 runs of 45. Two messages had left after the point that was kept, the archive had both, and `recover --accept-loss` printed `"crossed": []`. That breaks LIVE-22.

**Cause.** The best copy had just restarted and had yet to run its log, so it reported position 0, marked as inexact. The command asked the archive for the state at that position all the same. There is none, the error was dropped, and the list stayed empty. So it did for any other failure of the replay, and for a world too large to replay.

**Wrong guess.** That the test had not waited for the archive. Eight runs of a script with a release binary passed, and showed nothing. Keeping the command's output from a failed run showed the position at once.

**Fix.** If the position is inexact, the kept log ends at the time of its last input. And a list that could not be read is `null`, with the words that `restore` has for that.

**Tests.** That one, which meets the case only on a busy machine, and `a_log_that_has_yet_to_be_run_ends_at_its_time_and_not_where_its_copy_stands`.

**Cost.** A program that reads `archive.crossed` must allow for `null`. If the world's time stood still across the end of the kept log, as behind a clock that was set back, a later input with the same time counts as kept.
