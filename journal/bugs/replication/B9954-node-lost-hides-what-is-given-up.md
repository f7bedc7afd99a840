# B9954. `node lost --accept-loss` did not say what went with the directory

**Found by** the outside test of the fix to [B9702](B9702-node-lost-begins-no-era.md), which missed it.

**How it showed.** The directory's loss was accepted, and a world that only the lost part listed vanished unnamed. From a shell that could not read the archive, a closed world opened with no warning.

**Cause.** The command took `recover`'s steps, and threw its account of the directory away.

**Fix.** It prints that account, as `recover` does, and has it in `directory` with `--json`.

**What is left.** The nodes read only the ends of logs for the command. Without the store's keys it warns that closed worlds may have opened, and cannot close them again.

**Test.** `loss_reports::node_lost_names_a_world_that_goes_with_the_directory`.

**Cost.** None.
