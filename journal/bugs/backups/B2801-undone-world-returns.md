# B2801. `restore --all` brought back a world that an earlier restore had undone

**Found by** the third outside test of the operator's tools.

**How it showed.** A hub paid a coin into a match. A restore to an earlier time left the match out, and the hub paid the coin into another. After the next loss both matches came back, each with the coin.

**Cause.** Any life without a deletion was taken. Once a restore was finished, nothing said where the hub had left its old history.

**Fix.** A restored world knows that for each of its [ancestors](B2022-old-export-after-a-restore.md). A world of an earlier cluster that has heard from one beyond there is left out, as `left_behind`. `--life` still chooses it.
An undone world that heard from no other is not told apart from one that was only left for later, and comes back.

**What the seeded test then found.** Such a world's archive ends with its cluster, so every later `restore --all --at TIME` failed for want of proof that it had been idle.
A cluster now counts as lost once another has taken over one of its worlds, and its worlds need no such proof.

**Test.** `restore_sequels::a_world_that_one_restore_has_undone_is_not_brought_back_by_the_next`, and `restore_seeds`.

**Cost.** A run that finds some worlds live asks each for its ancestors.
