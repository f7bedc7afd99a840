# B5403. `--with` misses an undone trade if either world had been restored before

**Open.** **Found by** the outside check of the fixes to restores at d514e858. It is what remains of [B4901](B4901-joint-restore-ignores-forebears.md), and dae2a5ad has it too.

**How it shows.** A shop begins after some time, and a hub pays it. `restore --all --at` takes the hub back to that time. `restore --world shop --with hub` should now be refused. It exits with 0, and the shop has a coin that the hub never paid, if the shop had been restored to its end after the payment, or the hub before it.

**Cause.** `check_forebears` compares only whom a world has heard from with the plan's forebears. A restored shop has no correspondents, and its forebear's are not read. If the hub was restored, the shop has heard from a life that was abandoned whole, which is no forebear, and `outsiders` drops every peer whose name is in the plan.

**An attempt, not verified.** [The patch](B5404-other-branches.patch) for [B5404](B5404-with-an-earlier-life.md) is meant to cover the restored hub too. It compiles, but there was no time to test it, so it was not taken. No fix was tried for the restored shop. That takes replaying each forebear of the plan, and a rule for which of their losses have been accepted.

**Test.** `operator-1/b5403_with_misses_an_undone_trade.py` in `tests/known-bugs` is expected to show it.
