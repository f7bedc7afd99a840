# B9709. After clocks were ahead, `restore --all --at` deletes the worlds that have been made since

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The machines reboot an hour ahead, and are put right. The directory's time stays ahead for twenty hours, and a world that is made now has the right time. `restore --all --replace --at` is given a time between two of that world's writes, at which `sql --at` reads it rightly.
The restore exits with 0 and no note. It has deleted that world, and has not brought it back. Older worlds whose time had stepped go back to before the step. An age is refused, with advice to give "a time as `reprise history` prints it". With right clocks it passes.

**The promise.** BAK-4 and TIME-2, and "`--all --replace --at` takes every world back". It takes wrong clocks, and then plain use. The archive keeps the world.

**Cause, as read.** One time is looked up in the directory and in every world, each by its own clock (`Source::choose` and `Cut::find`, in `crates/past/src/restore`). The directory stamped the world's creation an hour ahead, so it lists no such world yet.
The check of a lead, in `origins` of `crates/past/src/lib.rs`, is made only for ages. A cut could make it for any time, and refuse if its members' leads differ.

**Test.** `operator-6/b9709_directory_ahead_drops_new_worlds.py` in `tests/known-bugs`.
