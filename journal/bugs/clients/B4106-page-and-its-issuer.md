# B4106, B4107. A React page stayed a guest after its issuer was back, or lost its anonymous account

**Found by** the outside check of [the fixes of B3704 and B3707](B3704-loading-page-and-its-guest.md), at b27bd50b.

**How it showed.** An issuer was down for 33 s as a page loaded, and Ann's calls were a guest's until 63 s (B4106).
Where guests are refused, a page whose function makes a new account each time connected again as another at its next render (B4107).

**Cause.** The wait after a failure doubled without a bound. And the hook forgot what it had found out about the function as the page loaded.

**Fix.** The wait stops growing at four seconds. The hook remembers that the function makes players, until one names the connected player again.

**Tests.** `so it keeps its anonymous account…` and the next, in `sdk/typescript/tests/hooks.test.js`. Both were seen to fail.

**Cost.** A guest's function that throws until someone signs in is called every four seconds.
