# B3801. A closed copy hides where a world was restored from

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 and 495c5681 have it too.

**How it showed.** After a loss, `restore --all --at T --except shop` takes the hub back to before it paid a coin. A closed copy of the hub's last state is made, to look at. `restore --all`, or `--world shop`, then exits with 0, and the shop keeps the coin. Such a copy also makes a later `restore --all` bring back a world that was left behind. With no copy it passes.

**Cause.** A closed copy gets an ancestor as a successor does. `Departures::add` keeps the latest of several from one history, so the copy's position and `all_at` hide the hub's.

**Fix.** A copy says that it is one, and ends no history ([the rule for copies](../../decisions/copies-and-successors.md)).

**Test.** `restored_copies::a_copy_of_a_later_state_does_not_hide_where_a_world_was_restored_from`.

**Cost.** None, by reasoning.
