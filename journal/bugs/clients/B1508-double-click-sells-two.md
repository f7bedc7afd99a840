# B1508. A double click on Sell made two offers

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** The next row slid under the pointer.

**The cause.** Both clicks acted.

**The fix.** A mouse's second click is ignored.

**The test.** `tests/browser/lanternfall-mended.js`.

**What it cost.** None.
