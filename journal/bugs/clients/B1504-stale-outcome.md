# B1504. The last write's outcome stood under the next

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** "Rows written: 1" stayed for 16 s while the world was stalled.

**The cause.** It was replaced only by the next answer.

**The fix.** It says that it is waiting.

**The test.** `tests/browser/console-changes.js`.

**What it cost.** None.
