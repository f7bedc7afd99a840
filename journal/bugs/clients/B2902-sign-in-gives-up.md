# B2902. One failed request for a token left a React page without a world

**Found by** the outside check of clients at e74c00ea.

**How it showed.** Bob signed in on Ann's page, and the request for his connection's token failed once. The page showed that error for good.

**Cause.** Of the three places that ask for a token, that one did not ask again.

**Fix.** It asks each second, until it has one or the connection is no longer wanted.

**Test.** `a new player is connected whichever request for a token fails` in `sdk/typescript/tests/hooks.test.js`.

**Cost.** None.
