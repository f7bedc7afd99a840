# B9993. A world that has filled its nodes cannot be put back, if they have many sleepers

**Open.** **Found by** the outside check of the later fixes to restores.

**How it shows.** Nodes of 200 MB have ten sleepers of 24 MB. A world grows from 4 MB to its cap, of about 120 MB, and a player then wakes one sleeper. `restore --replace` to the time of 4 MB is refused: "it needs 5 MiB, and node `a` would have 0 MiB left".
2f4e801e restores it. It passes if no sleeper is woken.

**The promise.** backups.md: `--replace` puts a world back. It takes plain use, and is the very case of undoing a bug that has filled a world. Nothing is lost.

**Cause, as read.** [B9964's fix](B9964-sleeper-is-replaced-without-room.md) caused it. A node that has nothing left gains only what the weights of all its other worlds leave (`make_way`, in `crates/directory/src/restores/room.rs`).
That is nothing wherever more worlds sleep than would fit awake, however large the world that leaves. As in [B9992](B9992-unweighed-sleeper-keeps-the-room.md), only the node knows how far over it is.

**Test.** `operator-6/b9993_sleepers_bar_a_replacement.py` in `tests/known-bugs`.
