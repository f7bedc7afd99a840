# B5403. `--with` misses an undone trade if either world had been restored before

**Found by** the outside check of the fixes of restores.

**How it showed.** A hub paid a shop, and went back to before it. `restore --world shop --with hub` exited with 0, and the shop had a coin that was never paid, if either had been restored once before.

**Cause.** If it was the hub, the shop had heard from a life that is no forebear of the hub's last. If it was the shop, its state does not say what its forebear had heard.

**First fix.** [B5404](B5404-with-an-earlier-life.md)'s check refuses the first.

**What remained.** The second. It takes replaying each forebear of the plan, and a rule for which of their losses have been accepted. That was not tried, for lack of time.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. The record says that the shop is undone. To count it again reads all of its line, which has heard from the hub beyond what counts.

**Test.** In `crates/past/tests/stories/restores`: `peers::nor_with_the_life_that_has_undone_it_although_either_was_restored_before`, which fails without the rule `GrowthHears`. The script is now refused in both of its forms.

**Cost.** None beyond that of the design.
