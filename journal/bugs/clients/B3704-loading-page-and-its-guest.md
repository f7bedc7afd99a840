# B3704, B3707. A guest's React page lost its guest, or asked for a token every second

**Found by** the outside check of [B3604's fix](B3604-signed-in-page-plays-as-a-guest.md), which caused both.

**How it showed.** A page whose `refreshToken` asks for a new guest connected again as another at its next render (B3704). One whose function throws until someone signs in had it called once a second (B3707).

**Cause.** The first answer was taken for a sign-in, and the first failure for an outage of the issuer.

**Fix.** A page that loads asks twice, and two different players are no sign-in. While no one is signed in, the wait doubles after each failure.

**Tests.** `a page that loads with such a function keeps its guest` and the next, in `sdk/typescript/tests/hooks.test.js`. Both were seen to fail.

**Cost.** One more request for a token as a page loads.
