# B1505. A buyer paid 600 for what was shown at 60

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** An administrator had changed the offer's price by SQL.

**The cause.** Lanternfall shows the listing and charged by the offer, and its page never redrew a price.

**The fix.** `accept` refuses an offer whose listing has another price, and the page shows a new price as a new row. The call does not carry the price, so a change of both rows while a click is on its way is still charged.

**The test.** `tests/browser/lanternfall-mended.js`.

**What it cost.** One more read in `accept`, which the benchmarks play.
