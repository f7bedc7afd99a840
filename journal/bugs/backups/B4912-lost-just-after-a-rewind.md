# B4912. If the cluster was lost just after a rewind, `restore --all` left the world out and exited with 0

**Found by** the outside check of restores and upgrades at dae2a5ad. It is what remains of [B2009](B2009-cluster-lost-during-rewind.md).

**How it showed.** A rewind ends with 0, and the cluster is lost within one interval of the archive. `restore --all` lists the world and its spare as deleted. BAK-3 says that a loss costs about one interval of play, and not a world. The rows are still in both old lives.

**Cause.** The rewind deletes its spare before the new world is archived, and a deletion is archived at once. `check_not_rewound` in `cli/src/backup/plan.rs` passed once the spare had a deletion's mark, though the name has a later life that never opened.

**Fix.** The plan also fails, with the command that restores the spare under the world's name, if the spare outlived the world and the name has such a later life.

**Not built.** The rewind could keep its spare until the new world is archived, but it would then hang while the archive is away.

**What is left** is the archive's lag, as for [B5001](B5001-lagging-world-called-unopened.md): the archive may have no birth of the new world, and a world that is deleted and restored by hand just before the loss has no spare.

**Test.** `restored_settings::nor_at_a_time_before_it_finished_nor_if_the_new_world_was_never_archived`. The finder's script showed the bug before the fix, and not after.

**Cost.** None that was measured; the plan reads one more mark for each spare.
