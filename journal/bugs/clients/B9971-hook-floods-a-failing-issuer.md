# B9971. The React hook's requests to a slowly failing issuer multiplied

**Found by** the outside check of the fixes to the clients, before they were released. The fix of [RP59](RP59-token-that-never-comes.md) caused it.

**How it showed.** A signed-in page's function failed after over 10 s each time, and ever more of its calls were out at once.

**Cause.** Such a call was repeated twice: when it was overdue, and when it failed.

**Fix.** Only the latest check is repeated.

**Test.** `a request that fails after it has been repeated is not repeated again`, which was seen to fail.

**Cost.** None.
