# N89. `history`, `bisect` and `replay` did not check their last steps

**How it showed.** A binary that ran one call wrongly had `bisect` name a transaction that had never made the condition true, and `history` show a row that was never written. Both exited with 0.
The three also took `--unchecked`, and ignored it.

**Cause.** The hashes that bear on a step are logged after it. Only `--at` read on to them. These stopped at `--to`, at `-n` or at the culprit, so about their last quarter of a second was never compared.

**Fix.** All of them run on to the next comparison, as `--at` does, unless they are given `--unchecked`. A panic on the way is ignored, since it says nothing against what came before.

**Tests.** `poisoned_past::a_replay_that_goes_wrong_in_its_very_last_step_is_refuted_by_every_command`, and for the flag `the_state_just_before_an_input_that_aborts_this_binary_can_be_had`.

**Cost.** About a quarter of a second more of the log is run, and a `--to` in the middle of a tick takes a second replay from the last snapshot. Neither was timed.
Just before an input that aborts, these commands now need `--unchecked` too, and say so. `history --from` prints as it goes, so it may fail after printing what was wrong.

**Second reading.** A node's page of history still ended at its point, and showed the row that was never written. It now runs on too. No one can give it the flag, so its child writes the page
before it runs on, and the page stands if the child then crashes ([N72](N72-history-page-takes-a-node-down.md)). And a replay that ended within a tick, or panicked as it ran on, never heard the hashes of earlier rounds that were logged after its point. Those are now judged first.
The tests are `poisoned_past::a_page_of_history_that_goes_wrong_in_its_very_last_step_is_refuted`, the one after it, and `a_history_that_ends_within_a_tick_is_judged_by_hashes_that_are_logged_after_it` in `past/tests/stories`.

**Third reading.** That had refused a page whose 128 MiB ran out before its hashes were found, and so every page of a world with a single copy and that much log after it. The search for hashes may now always read 32 MiB beyond the page.
If it finds none, the page is given, as the commands give theirs. The test is `poisoned_past::a_page_of_history_that_uses_up_what_a_node_may_read_is_given_and_checked`, which lowers the 128 MiB. By hand, one node with 162 MiB of log refused an early page before this, and gives it now.
A page just before an abort had also been made twice, by two children, which could outlast a client's patience on a busy machine. It is made once.

A page that ends less than a round before a wrong step is still refused ([N99](N99-page-before-a-wrong-step.md)).
