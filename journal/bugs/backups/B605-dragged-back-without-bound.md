# B605. `restore --all` took a world back to when a message of its had ended as unknown

**Found by** the outside test of the operator's tools.

**How it showed.** After a second loss of the cluster, a world came back with none of its 50 archived writes, and the command exited with 0.

**Cause.** A world that gives up on another records the highest position for it. The search for agreement went back before that, however far, and printed nothing.

**Fix.** `Unknown` is true wherever the other world stands, so the last position that was really heard counts instead. Any going back is printed, and fails beyond 30 s of play unless `--max-rollback` allows it (`past/src/together.rs`).

**Not done, or failed.** Never undoing an `Unknown` was rejected. Two busy worlds that are deleted one after the other, to be restored together, would lose what was on its way. So that case still goes back, within the limit.

**Test.** `restore_plans::a_world_that_has_given_up_on_another_is_not_taken_back_to_when_it_did` and `a_world_goes_back_no_further_than_is_allowed_and_a_drill_says_so`.

**Cost.** Finding that position takes a search among the world's snapshots.
