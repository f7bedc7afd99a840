# B1503. A world with a dead voter was shown as healthy

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** It stayed so for minutes.

**The cause.** A voter that had lost its seat was listed as joining, and was not counted.

**The fix.** Joining copies count towards the usual three.

**The test.** `tests/browser/console-changes.js`.

**What it cost.** None.
