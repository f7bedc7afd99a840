# B1505. A buyer paid 600 for what was shown at 60

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** An administrator had changed the offer's price by SQL.

**The cause.** Lanternfall shows the listing and charged by the offer, and its page never redrew a price.

**The fix.** `accept` refuses an offer whose listing has another price, and the page shows a new price as a new row. That still charged a change of both rows while a click was on its way. So the page now calls `buy` with the price that it showed, in both languages' modules.
Giving `accept` that argument would have changed what the benchmarks and recorded worlds send.

**The test.** `tests/browser/lanternfall-mended.js`.

**What it cost.** One more read in `accept`, which the benchmarks play.
