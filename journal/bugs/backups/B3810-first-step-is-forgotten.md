# B3810. The second step of a restore forgets a world of the first that has been deleted

**Open.**

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 and 495c5681 have it too.

**How it showed.** `restore --all --at T --except shop` takes the hub back to before it paid the shop. The hub pays that coin to another world, and is deleted. `restore --all` then exits with 0, and the shop has the coin too. If the hub stays, it passes.

**Cause, as read.** `left_behind` looks for a peer's deleted successors only for worlds that are `stranded`. That goes by the ancestors of the plan's own worlds, and in a second step the restored worlds are live instead.

**Test.** `tests/known-bugs/operator-1/b3810_first_step_is_forgotten.py`.
