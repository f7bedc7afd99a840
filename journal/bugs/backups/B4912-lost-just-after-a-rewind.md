# B4912. If the cluster is lost just after a rewind, `restore --all` leaves the world out and exits with 0

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. It is what remains of [B2009](B2009-cluster-lost-during-rewind.md).

**How it shows.** A rewind ends with 0, and the cluster is lost within one interval of the archive. `restore --all` lists the world and its spare as deleted. BAK-3 says that a loss costs about one interval of play, and not a world. The rows are still in both old lives.
By reading, so it is for a world that is deleted and restored by hand just before the loss.

**Cause, as read.** The rewind deletes its spare before the new world is archived, and a deletion is archived at once. `check_not_rewound` in `cli/src/backup/plan.rs` passes once the spare has a deletion's mark, though the name has a later life that never opened.

**No fix was tried.** The rewind could keep its spare until the new world is archived, or the plan could fail for a deleted name with such a later life.

**Test.** `operator-1/b4912_lost_just_after_a_rewind.py` in `tests/known-bugs` is expected to show it. It needs a debug build for the poison input.
