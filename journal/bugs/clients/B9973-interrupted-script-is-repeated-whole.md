# B9973. An interrupted script did not say which statement its key was for

**Found by** the outside check of the fixes to the clients, before they were released. The fix of [B6002](B6002-commands-hide-their-doubt.md) caused it.

**How it showed.** An operator who followed the advice gave the key with the whole file, and its earlier gifts were paid twice.

**Cause.** `reprise sql` added the statement only to an error that was returned to it.

**Fix.** The request carries those words, and both messages are made in one place.

**Test.** That of [B9972](B9972-ignored-signal-ends-a-script.md).

**Cost.** None.
