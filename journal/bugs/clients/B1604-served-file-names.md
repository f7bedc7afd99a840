# B1604. `reprise dev` served no file with a space or an accent in its name

**Found by.** The search for cousins of the last round's faults.

**How it showed.** Both got 404.

**The cause.** The path was not decoded.

**The fix.** It is decoded before it is checked.

**The test.** The test in `site/src/lib.rs`.

**What it cost.** None.
