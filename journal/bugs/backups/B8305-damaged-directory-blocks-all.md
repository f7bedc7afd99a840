# B8305. One damaged file of the directory keeps every sound world from being restored

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** After a cluster's loss, even a world that had never sent a message could not be restored by name, with any flag.

**Cause.** The first restore by name replays the lost directory, to make the other names pending.

**Fix.** If that directory is damaged, named worlds come in as those of any other cluster do: alone if they never traded, and otherwise with all their peers. That needs no `--accept-loss`. `--all` still fails, and names this remedy. A listing would guess, as in [B8310](B8310-pruned-directory-is-guessed.md), and to stop at the damage would revive deleted worlds.

**Cost.** The other names are not pending meanwhile, so restore a world's future receivers before releasing its outbox.

**Test.** The story `sound_worlds_come_back_by_name_although_their_directory_is_damaged`.
