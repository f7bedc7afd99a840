# B3605. A React page's last call was dropped if the page left while its calls were held

**Found by** the outside check of clients at 38b04800. [B2303's fix](B2303-former-player-stays.md) caused it, and no release had it.

**How it showed.** A page's `refreshToken` was new at each render, and took 150 ms. Ann clicked "save and leave", and the call never ran.

**Cause.** The clean-up closed the client before the function had said that she was still the player.

**Fix.** If calls are held, the clean-up asks the newest function, for three seconds at most, and lets them go if it names the same player.

**Test.** `a page that leaves before that answer…`, in `sdk/typescript/tests/hooks.test.js`. It was seen to fail.

**Cost.** Such a page's connection outlasts it until the function answers.
