# N89. `history`, `bisect` and `replay` did not check their last steps

**How it showed.** A binary that ran one call wrongly had `bisect` name a transaction that had never made the condition true, and `history` show a row that was never written. Both exited with 0.
The three also took `--unchecked`, and ignored it.

**Cause.** The hashes that bear on a step are logged after it. Only `--at` read on to them. These stopped at `--to`, at `-n` or at the culprit, so about their last quarter of a second was never compared.

**Fix.** All of them run on to the next comparison, as `--at` does, unless they are given `--unchecked`. A panic on the way is ignored, since it says nothing against what came before.
A node's page of history, which no one can give that flag, still ends at its point ([N72](bug-N72-history-page-takes-a-node-down.md)).

**Tests.** `poisoned_past::a_replay_that_goes_wrong_in_its_very_last_step_is_refuted_by_every_command`, and for the flag `the_state_just_before_an_input_that_aborts_this_binary_can_be_had`.

**Cost.** About a quarter of a second more of the log is run, and a `--to` in the middle of a tick takes a second replay from the last snapshot. Neither was timed.
Just before an input that aborts, these commands now need `--unchecked` too, and say so. `history --from` prints as it goes, so it may fail after printing what was wrong.
