# D20. A restore settled for less than was asked, without a word

**How it showed.** A restore to a time that a failing archive had not reached gave 1 of 51 notes. `restore --data` left out an acknowledged write that the folder held. Also found as K35.

**Cause.** Only a position was checked against the end of the recording, and a folder's entries beyond its saved commit were dropped in silence.

**Fix.** A replay that runs out of recording fails, and names the position that it could give, unless it was asked for the end and nothing is left out (`past/src/moment.rs`).
`--unconfirmed` runs a folder's last inputs. A running node is given ten seconds to note that they are committed.

**Test.** `a_time_beyond_the_recording_is_refused_…` in the stories of `past`, and `lives::a_folder_gives_the_last_acknowledged_write_…`.

**Cost.** A time after an idle world's last transaction is refused if the live world cannot be asked, as when it has been deleted, since the archive cannot tell that from being behind. `latest` still works.

**Found later.** At first `--at '20m ago'` failed on any world that had been idle for that long. The command now asks the live world, and gives the last state
if that has the same position and hash (`cli/src/past/live.rs`; `lives::a_time_after_the_last_transaction_…`).
