# B8307. `restore --all --replace` opens a closed world

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** A world was restored, and then closed. `--all --replace` to a time before that restore opened it to all players.

**Cause.** Access was decided in three places. Only restores by name asked about the world that was replaced.

**Fix.** `cli/src/backup/terms.rs` decides it for every form: a world is closed if the one that it replaces is, under any name, or the last world of its name, whether that is live, pending or only in the archive. A template's terms follow the last world of the same line. The same mistake opened a world that was closed after the point and then left for later by `--except`. The check refuses a record that opens a closed name.

**Cost.** A restore of every world to a time lists each name's folder once more, and reads its lives' settings.

**Test.** `restore_checks::no_restore_of_every_world_opens_one_that_has_been_closed_since_its_time`, and `a_world_that_has_been_renamed_and_closed…`.
