# B6601. Each new fleet controller leaves worlds in two zones for two more minutes

**Open.** **Found by** [the promise check at revision 8](../../runs/promise-check-at-revision-8.md), at e5114aaa. f116f0ee has it too.

**How it shows.** A zone's only node was drained and resumed (`sleepers.py 83102 90 4 rolling`). Over 200 s later, when the check gave up, all 17 worlds still had two voters in one zone.
Nothing was lost, but the loss of that zone meanwhile could have taken a write with it (FLT-9).

**Cause.** A world that has moved rests for two minutes. The directory then went back first, and that move took the seat of its own primary, so the fleet controller changed.
`ControllerState::young` knows only how long this controller has heard of a world. A new one takes every world for young for two minutes, and `Planner::balance`, which also separates zones, passes over the young.

**No fix was tried.** A move that separates zones could ignore youth for a world that is no match.

**Test.** `core-4/b6601_zones_after_a_drain.py` shortens the rest to 24 s, and restarts the directory's primary after 18. The world was in two zones for 42 s, for 43 on f116f0ee, and for 24 in the control.
A first script waited for the directory's own move to change the controller, and that did not come about.
