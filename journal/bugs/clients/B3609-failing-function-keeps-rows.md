# B3609. A React page whose function threw after a sign-out kept the former player's rows

**Found by** the outside check of clients at 38b04800. 495c5681 has it too.

**How it showed.** Ann signed out, and the page's new `refreshToken` threw "login required". Eight seconds later it still showed her purse.

**Cause.** The hook took every failure for an issuer that is out of reach. It held the page's calls, but went on showing the world.

**Fix.** The two cannot be told apart, so the answer suits both. Three seconds after the first failure, `useWorld` gives no `world`. It keeps the connection, and gives the same world again if a function names the same player.

**Test.** `a page loses its world while a new function keeps failing` in `sdk/typescript/tests/hooks.test.js`. It was seen to fail.

**Cost.** A page with an inline function and no `token` shows no rows while its issuer is down. A function that never answers has not failed, so the rows stay until it does.
