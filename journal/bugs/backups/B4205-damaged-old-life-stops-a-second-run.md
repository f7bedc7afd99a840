# B4205. A damaged earlier life of an unrelated world stopped a second run of `restore --all`

**Found by** the outside check of the fixes for copies and for restores in steps. b27bd50b has it too.

**How it showed.** A world had once been restored in place, and its ended life's log had gone. A first run opened it. The second failed, and named no world.

**Cause.** Every ancestor of every live world was replayed, and any failure was fatal, where one run only prints a note.

**Fix.** Only the life that the live world came from directly must be read. An earlier one gets that note. Either message names the life.

**Test.** `restore_steps::a_second_run_goes_on_without_the_log_of_a_live_worlds_earlier_life`.

**Cost.** What such a life had heard is not compared, as it is not in one run.
