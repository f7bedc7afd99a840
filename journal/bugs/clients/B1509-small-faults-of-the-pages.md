# B1509. Small faults of the pages

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** Any gain was called a sale, 1.9 was offered at 1, the price kept the keys, and a player called `wanderer7` was not heard. In the console, the example failed, two refusals gave no advice, a label read badly and a table widened a phone's page.

**The cause.** Each was an oversight.

**The fix.** Gold is said to be received. A fraction and a wanderer's name are refused, and the keys go back to the game. The console's example is a pattern, its refusals name the change tab and `--write`, and the table scrolls.

**The test.** `tests/browser/lanternfall-mended.js` checks the price and the keys. The others have no test.

**What it cost.** None.
