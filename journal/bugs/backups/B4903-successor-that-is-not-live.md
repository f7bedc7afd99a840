# B4903. A restore misses a successor that is not live just then

**Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 has it too.

**How it showed.** A hub has gone back to before a shop that traded with it, as in [B3403](B3403-passing-world-lives-on.md). The operator deletes the hub, restores the shop, and restores the hub to its end. Every command exits with 0, and one coin is doubled and another lost.
Or the shop is restored as `store`, which pays a bank and is deleted. The hub may then go back, and the bank keeps the coin. If the hub or the store is not deleted, the restore is refused.

**Cause, as read.** Only live worlds are asked where they left their histories. `add_former_heirs` is given only the worlds whose archives may be incomplete, and skips lives of the same cluster. A restored hub has no correspondents, so its own restore asks no one. `peers_if_passing` follows only lives of the same name.

**No fix was tried at first.** Deleted successors would have to count too. Counting every one caused [B4201](B4201-second-try-is-taken-back.md), so that needs a rule for which do. [B3806](B3806-second-step-loses-a-coin.md) has the same gap after a lost cluster.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. A peer is its whole line, whatever its name and whether or not it is live, and the record says where each line ends. If the hub is away, the shop's restore makes the hub's first life count again, and it is then the hub's second life that is refused.

**Test.** In `crates/past/tests/stories/restores`: `peers::it_does_not_come_back_while_the_peer_that_has_undone_it_is_away` and `and_if_its_successor_has_passed_the_crate_on_and_gone`, which fail without `RecordUndone` and `PeersByLine`. The script is now refused in both of its forms.

**Cost.** None beyond that of the design.
