# B3709. A React page that signed out as it loaded made its next call as the former player

**Found by** the outside check of [B3604's fix](B3604-signed-in-page-plays-as-a-guest.md), which caused it.

**How it showed.** Ann's function took two seconds, and she signed out meanwhile. The page connected as Ann, and a purchase was hers.

**Cause.** The new function gave no token, which agreed with the guest that the page still was. It stayed confirmed when the old one answered.

**Fix.** The answer that names the player confirms only its own function, and withdraws any later confirmation.

**Test.** `a page that signs out as it loads…`, in `sdk/typescript/tests/hooks.test.js`. It was seen to fail.

**Cost.** None.
