# B9994. `restore --replace` loses a read copy whose node may vote

**Open.** **Found by** the outside check of the later fixes to restores.

**How it shows.** A world has three voters, and a read copy on a fourth node that has joined since. The new world gets that node as a voter, and so has three copies. The command does not say so, and `world list` shows the node both as a voter and as a read copy.
2f4e801e kept no read copy at all. It passes if the node is a reader.

**The promise.** backups.md: "`--replace` keeps read copies too." It takes plain use, and costs only capacity.

**Cause, as read.** [B9604's fix](B9604-restore-drops-read-copies.md) adds the read copies after the new world has been placed, and the placement does not avoid their nodes.

**Test.** `operator-6/b9994_read_copys_node_becomes_a_voter.py` in `tests/known-bugs`.
