# B9706. Once the directory has accepted a loss, no replaced life is ever marked as deleted

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The directory's loss is accepted. A world that is made afterwards is put back with `restore --replace`. Its old life never gets `access/deleted` in the archive, and a node sets its copy aside, where it stays.
A restore to any moment after that life's last write is then refused: "nothing shows that the world was idle". So is `restore --all`, for that one world. Only `--assume-idle` helps, which turns the check off for every world. `world delete` and a match's expiry leave their marks.

**The promise.** BAK-4. It takes one accepted loss, at any time in the cluster's past, and then plain use.

**Cause, as read.** A replaced copy stays held until it has marked its end (`stays_to_mark_its_end`). In the same turn `check_row`, in `crates/node/src/copy/loss.rs`, gives up any held copy that has no row if the directory's era is above 0. It does not ask whether the directory has the world as deleted.

**Test.** `operator-6/b9706_replaced_life_is_not_marked.py` in `tests/known-bugs`.
