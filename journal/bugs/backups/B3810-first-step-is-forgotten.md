# B3810. The second step of a restore forgets a world of the first that has been deleted

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 and 495c5681 have it too.

**How it showed.** `restore --all --at T --except shop` takes the hub back to before it paid the shop. The hub pays that coin to another world, and is deleted. `restore --all` then exits with 0, and the shop has the coin too. If the hub stays, it passes.

**Cause.** `left_behind` looks for a peer's deleted successors only for worlds that are `stranded`. That goes by the ancestors of the plan's own worlds, and in a second step the restored worlds are live instead.

**Fix.** Every restore of a lost world looks in the archive for the successors of peers that it cannot account for. One that a remaining world has heard from counts as if it were live: `--all` goes back to agree with it, and a restore by name is refused.
At first any that had dealt with anyone counted, which caused [B4201](B4201-second-try-is-taken-back.md).

**What is left.** The search goes by the peer's name, so it misses a successor that was both given another name and deleted.

**Test.** `restore_steps::a_world_of_the_first_step_counts_although_it_has_passed_its_crate_on_and_gone`.

**Cost.** One more listing for each peer that has ended, and a snapshot for each life that its name had in other clusters. That is reasoned, and not measured.
