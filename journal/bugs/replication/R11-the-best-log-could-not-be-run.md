# R11. If the best log had a hole or no state, the world stayed down

**How it showed.** c was behind, a was wiped, and b had a flipped bit in an entry or a snapshot that c lacked. b led, and fetched a snapshot for ever, and `recover` said that no
world had stopped. A survivor that had its state but no proven snapshot could not rebuild the others either (K12).

**Cause.** Logs were compared by their last entries alone. And proving a snapshot takes a commit, which the empty copies could not join without one.

**Fix.** The survey finds a copy whose gap no other copy reaches, once it has asked in vain and tried its own disk again. That copy sets the end of its log aside, and
begins again from what lies before the gap as a new incarnation. The forced election then compares logs that can be run. A forced primary that has lost its proven
snapshot takes its own state as proven.

**Test.** `accepted_losses::a_world_whose_best_log_has_a_hole_goes_on_from_before_it` and `a_survivor_whose_snapshot_is_damaged_lends_its_own_state`.

**Found in review.** A deposed primary's uncommitted entries were taken to reach the gap, so nothing was cut back; entries are now compared by epoch first
(`entries_that_a_deposed_primary_never_committed_fill_no_gap`). Entries between two holes were erased, even if the snapshot led to them. Every part of a log is now
set aside, and the copy keeps the part that its snapshot leads to (`entries_between_two_holes_are_set_aside_too`, `a_hole_before_the_snapshot_costs_no_entry_after_it`).

**Cost.** That survivor's state is one copy's word. There is no other.
