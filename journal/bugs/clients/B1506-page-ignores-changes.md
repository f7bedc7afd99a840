# B1506. Lanternfall's page ignored a change of name, place or lanterns

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** The next step wrote the old place back.

**The cause.** The page kept its own copies.

**The fix.** It draws them from the cache, and the hero follows the world whenever no step is unanswered.

**The test.** `tests/browser/lanternfall-mended.js`.

**What it cost.** None.
