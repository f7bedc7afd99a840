# B1109. A lost view stood at an earlier position than a verdict

This was a part of KN-3.

**Found by** seed 40089957 of [a long sweep](../../runs/two-hundred-thousand-seeds.md).

**How it showed.** A client held a verdict for its view, its session expired, and the game then refused it for good. It emptied the view and gave out a verdict at position 130, with the view at 120. No row was wrong.

**Cause.** The positions of held verdicts were forgotten as the session expired, since the next may be in another world. So they no longer moved the empty view.

**Fix.** They are forgotten only when the next session is welcomed. The TypeScript and C# clients had the same lines, and have the same fix.

**Test.** `a_view_that_is_lost_after_its_session_is_not_behind_a_verdict` in `sdk/client/tests/core/calls.rs` failed without it. `a_verdict_of_an_earlier_session_does_not_move_the_view_of_the_next` guards what the old rule was for.
The conformance suite cannot read a position, so the other two clients have no test of this.

**Cost.** None.
