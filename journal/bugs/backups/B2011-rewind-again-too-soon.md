# B2011. A rewind that was run again at once failed with `unknown_world`

**Found by** the second outside test of the operator's tools.

**How it showed.** The first run had been killed as it deleted the world.

**Cause.** The second surveyed the world while it was ending, and did not fall back on the file.

**Fix.** It does, if the world has gone by the time that it fails.

**Test.** `rewinds::a_rewind_finishes_although_an_earlier_runs_delete_arrives_in_the_middle_of_it`.

**Cost.** None.
