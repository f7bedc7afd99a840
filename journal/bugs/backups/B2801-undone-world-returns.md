# B2801. `restore --all` brought back a world that an earlier restore had undone

**Found by** the third outside test of the operator's tools.

**How it showed.** A hub paid a coin into a match. A restore to an earlier time left the match out, and the hub paid the coin into another. After the next loss both matches came back, each with the coin.

**Cause.** Any life without a deletion was taken. Once a restore was finished, nothing said where the hub had left its old history.

**Fix.** A restored world knows that for each of its [ancestors](B2022-old-export-after-a-restore.md). A world of an earlier cluster that has heard from one beyond there is left out, as `left_behind`. `--life` still chooses it.

An undone world that had heard from no other still came back, since it looked like one that `--except` had left for later. So an ancestor now also has the time to which `restore --all` took every world back.
A world is left behind if its cluster came before that restore's, and the plan for that time leaves its name out. `restore --world` still takes it. That is now the only rule, since the first left out too much ([B3402](B3402-lasting-worlds-left-behind.md)).

**Options for that.** A mark in the undone world's archive would have had a restore write there, which it may have no right to do, and would have outlasted a restore that was cleared away.
The setting `reprise-restore` has the time, but only for worlds that are restored together, and only until retention takes their opening.

**What the seeded test then found.** Such a world's archive ends with its cluster, so every later `restore --all --at TIME` failed for want of proof that it had been idle.
A cluster now counts as lost once another has taken over one of its worlds, and its worlds need no such proof.
Seed 18 also found a fault in the first form of this fix: a restore that was run again took a world which it had yet to open for one that was left behind. Histories that are still being restored no longer count
(`a_world_that_an_unfinished_restore_has_yet_to_open_is_not_left_behind`).

**Test.** `restore_sequels::a_world_that_one_restore_has_undone_is_not_brought_back_by_the_next`, `…_stays_so_though_it_heard_from_no_other`, and `restore_seeds`.

**Cost.** A run that finds some worlds live asks each for its ancestors. A world that was left for later is replayed twice. An ancestor has a new field, so a world that an unreleased build restored at revision 7 does not open.
