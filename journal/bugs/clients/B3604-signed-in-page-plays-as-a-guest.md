# B3604. A React page that loaded signed in played as a guest

**Found by** the outside check of clients at 38b04800. 495c5681 has it too.

**How it showed.** The nodes allowed guests. Ann reloaded a page that had her `refreshToken` and no `token`, and her purchase went to a new guest.

**Cause.** The first function was called only if a node refused the client. [B2305's fix](B2303-former-player-stays.md) covered only later ones.

**Fix.** `useWorld` asks before it connects. Waiting without end would shut out the guests of a page whose function answers only once they sign in. So after three seconds, or a failure, it connects without a token, and again once the function names a player.

**Tests.** `a page that loads signed in is no guest…` and the next, in `sdk/typescript/tests/hooks.test.js`. Both were seen to fail.

**Cost.** The guests of such a page wait three seconds.
