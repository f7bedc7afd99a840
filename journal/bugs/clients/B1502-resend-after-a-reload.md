# B1502. A change that was sent again after a reload ran twice

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** 100 gold became 200.

**The cause.** Its key was kept only in the form. Any refusal of a later attempt also dropped the key.

**The fix.** The key is a UUIDv7 in the browser's storage, from before the first attempt until the outcome is known. Change lists what is unsettled.

**The test.** `tests/browser/console-changes.js`.

**What it cost.** The text of an unsettled change stays in the browser until it is settled or forgotten.
