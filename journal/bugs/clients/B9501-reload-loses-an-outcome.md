# B9501. A reload beside a frozen replica lost a write's outcome, so the operator paid twice

**Found by** the outside test of the pages at 2f4e801e.

**How it showed.** An operator confirmed an `UPDATE` that adds 100, and reloaded while it waited. The write ran, the page listed nothing, and typing it again added another 100.

**Cause.** The console forgot a change once its outcome had come to a visible page. But a page lives on while its reload waits, and no one reads it.

**Fix.** A page cannot know that an outcome was seen, so it no longer guesses. A change that ran stays listed, with its key, until it is dismissed. Sending the same text meanwhile warns, and runs nothing.
Listening for `beforeunload` would have mended this case, and left a closed lid or a crashed tab.

**Left.** The list is in one browser's storage for one address, so another node's console knows nothing of it.

**Test.** `tests/browser/console-changes.js` reloads after a write that it has shown as done.

**Cost.** To run one statement twice on purpose, the first must be dismissed. Only the latest 50 that have ended are kept.
