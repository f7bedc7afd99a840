# U2 (second half). `sql --at` answered from entries that the next comparison refuted

**How it showed.** A bit had flipped in an archived entry. A restore to the end failed, but `sql --at 5` and `restore --at 5` gave the wrong value.

**Cause.** A replay stopped reading at its point, so what it had run since the last comparison was never checked.

**Fix.** It reads ahead for the next round on which two copies agree, keeps the state at the point, and runs a twin as far as that round. Copies have run all of that, so it is not poison.
If the recording has no such round it runs nothing more. A refusal names the last position that was borne out, and that one can be restored.

**Test.** `a_replay_to_a_point_is_checked_by_the_next_comparison_…`, in the stories of `past`.

**Cost.** About a quarter of a second of play is replayed besides. A point in the middle of a tick takes two replays.
