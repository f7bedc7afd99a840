# B5404. `--with` and a peer's earlier `--life` lose one coin and make another

**Open.** **Found by** the outside check of the fixes to restores at d514e858. dae2a5ad has it only if no message had bounced, so [B4909](B4909-joint-restore-undoes-final-receipts.md)'s fix has widened it.

**How it shows.** A message of a hub's bounces off a deleted shop. The shop is restored, the two trade both ways, and both are deleted. `restore --world hub --with shop`, with the shop's first life in `--life`, exits with 0 and says that they agree on every message. The hub has paid a coin to no one, and has another that the shop never paid. The refusal that [B4901](B4901-joint-restore-ignores-forebears.md)'s fix added advises just such a `--life`.

**Cause.** Nothing compares the hub with the shop's later life. `outsiders` in `cli/src/backup/outsiders.rs` drops every peer whose name is in the plan, and `check_forebears` knows only forebears. Before B4909's fix, the bounce took the hub back to before that life, which hid the hole.

**An attempt, not verified.** [The patch](B5404-other-branches.patch) refuses if a world has dealt with a life of another that branches off the line being restored. It compiles, but there was no time to test it, so it was not taken. It misses a branch under another name, and may refuse wrongly, as when the other life's opening cannot be read.

**Test.** `operator-1/b5404_with_an_earlier_life.py` in `tests/known-bugs` is expected to show it.
