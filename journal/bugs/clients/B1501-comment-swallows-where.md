# B1501. In the console, a pasted comment swallowed the WHERE

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** An `UPDATE` of one row changed all 31.

**The cause.** The field had one line, so the browser dropped the line break.

**The fix.** The fields for SQL and arguments keep line breaks, in Tables too. The confirmation and History show them.

**The test.** `tests/browser/console-changes.js`.

**What it cost.** None.
