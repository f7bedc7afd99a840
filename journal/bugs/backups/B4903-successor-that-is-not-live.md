# B4903. A restore misses a successor that is not live just then

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 has it too.

**How it shows.** A hub has gone back to before a shop that traded with it, as in [B3403](B3403-passing-world-lives-on.md). The operator deletes the hub, restores the shop, and restores the hub to its end. Every command exits with 0, and one coin is doubled and another lost.
Or the shop is restored as `store`, which pays a bank and is deleted. The hub may then go back, and the bank keeps the coin. If the hub or the store is not deleted, the restore is refused.

**Cause, as read.** Only live worlds are asked where they left their histories. `add_former_heirs` is given only the worlds whose archives may be incomplete, and skips lives of the same cluster. A restored hub has no correspondents, so its own restore asks no one. `peers_if_passing` follows only lives of the same name.

**No fix was tried.** Deleted successors would have to count too. Counting every one caused [B4201](B4201-second-try-is-taken-back.md), so that needs a rule for which do. [B3806](B3806-second-step-loses-a-coin.md) has the same gap after a lost cluster.

**Test.** `operator-1/passing_worlds.py` in `tests/known-bugs` is expected to show it, with `hub-away` or `passed-on`.
