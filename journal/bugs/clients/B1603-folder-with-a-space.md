# B1603. The output of `cluster up` broke `eval` for a folder with a space

**Found by.** The search for cousins of the last round's faults.

**How it showed.** The shell read the rest of the path as words.

**The cause.** The path had no quotes.

**The fix.** `shlex` quotes it.

**The test.** `cluster/copied_folders.rs`.

**What it cost.** None.
