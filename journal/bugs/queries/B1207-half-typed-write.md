# B1207. In the shell, `.tables` or `.quit` ran a half-typed write

**Found by.** The outside test of a studio's daily work.

**How it showed.** `DELETE FROM player`, and then `.tables` to look up a column, deleted every player.

**The cause.** A command, or the end of the input, finished whatever was pending.

**The fix.** Only a semicolon finishes a write. At a terminal a command leaves the statement pending. In a script an unfinished write is an error.

**The test.** `a_write_that_its_author_has_not_finished_is_never_run`, in `cluster/inputs.rs`.

**What it cost.** A write that is piped in needs its semicolon.
