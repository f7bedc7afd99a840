# B5402. A loss that was accepted and played on is asked for again

**Open.** **Found by** the outside check of the fixes to restores at d514e858. [B4901](B4901-joint-restore-ignores-forebears.md)'s fix caused it, and dae2a5ad does not have it.

**How it shows.** A shop goes back with `--accept-loss`, and is later restored once more, to its end. A hub then trades with it, and both are deleted. `restore --world hub --with shop` to their ends is refused, for messages that an earlier restore has undone. `--accept-loss` gets round it. The refusal's other advice would undo play.

**Cause.** `check_forebears` excuses only a world that has heard from the direct successor, though any later life of that line shows the same.

**An attempt, not verified.** [The patch](B5404-other-branches.patch) follows the whole line of successors. It compiles, but there was no time to test it, so it was not taken.

**Test.** `operator-1/b5402_accepted_loss_is_asked_again.py` in `tests/known-bugs` is expected to show it.
