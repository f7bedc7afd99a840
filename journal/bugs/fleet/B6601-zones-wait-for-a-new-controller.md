# B6601. Each new fleet controller leaves worlds in two zones for two more minutes

**Fixed.** **Found by** [the promise check at revision 8](../../runs/promise-check-at-revision-8.md), at e5114aaa. f116f0ee has it too.

**How it shows.** A zone's only node was drained and resumed (`sleepers.py 83102 90 4 rolling`). Over 200 s later, when the check gave up, all 17 worlds still had two voters in one zone.
Nothing was lost, but the loss of that zone meanwhile could have taken a write with it (FLT-9).

**Cause.** A world that has moved rests for two minutes. The directory then went back first, and that move took the seat of its own primary, so the fleet controller changed.
`ControllerState::young` knows only how long this controller has heard of a world. A new one takes every world for young for two minutes, and `Planner::balance`, which also separates zones, passes over the young.

**Fix.** Parting two voters is now [a repair](../../decisions/quick-repair.md), which waits for neither youth nor rest. It leaves the primary in its seat, so the directory's own move changes no controller.

**Test.** The scenario `zone_returns_and_another_is_lost` restarts the directory's primary as the zone returns. `voters_in_one_zone_are_parted_at_once_however_young_or_lately_moved_and_the_directorys_first` tests the plan.
On real nodes, with the rest shortened to 24 s and the primary restarted after 18, the world had been in two zones for 42 s, for 43 on f116f0ee, and for 24 in the control.
