# B9992. A sleeping world is still replaced without room, if another sleeper's weight is behind

**Open.** **Found by** the outside check of the later fixes to restores.

**How it shows.** Two worlds of 15 MB sleep beside one that has grown to its cap, on nodes of 200 MB. One is put back to when it had 13 MB. The dry run passes. The restore deletes the world and cannot fill it, and a second run says that 6 MiB are left.
2f4e801e does the same. It passes if the other sleeper is deleted first.

**The promise.** BAK-27, and backups.md: "If a check fails, nothing changes." It takes plain use on full nodes. The archive keeps the world.

**Cause, as read.** [B9964's fix](B9964-sleeper-is-replaced-without-room.md) bounds the freed room by the directory's weights. A weight is logged only once it is off by 16 MiB and by a quarter (`surprise`, in `crates/directory/src/plan`), and a node's overhead leaves out what its sleepers' weights lack.
So the other sleeper weighs nothing, although the node keeps room for it. By reading, a large world's weight can be a fifth too low.

**Test.** `operator-6/b9992_unweighed_sleeper_keeps_the_room.py` in `tests/known-bugs`.
