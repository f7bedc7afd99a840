# B1917. Removing a callback removed another use of the same function

**Found by** the second outside test of clients.

**How it showed.** Two panels gave one function to `onUpdate`. When one closed, the other was never called again.

**Cause.** Callbacks were removed by the function's identity.

**Fix.** Each is wrapped as it is added.

**Test.** `sdk/typescript/tests/cache.test.js`.

**Cost.** One more call for each callback.
