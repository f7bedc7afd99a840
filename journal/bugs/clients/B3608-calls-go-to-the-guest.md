# B3608. For five seconds after a guest signed in, a React page's calls went to the guest

**Found by** the outside check of clients at 38b04800.

**How it showed.** The page's function made guests until Bob signed in. Two seconds later it had not been asked again, and his purchase was the guest's.

**Cause.** The fix of B2904 paused for five seconds after a function that makes a new player each time. A page that renders often was always in that pause.

**Fix.** The pause has gone, so each new function is asked as the guide says. It only saved requests: what ends B2904's loop is that such a function is not followed.
Ending the pause at a call was weighed. It would have refused Bob's first purchase, and shown him the guest's rows until then.

**Test.** `a player who signs in is asked for soon…` in `sdk/typescript/tests/hooks.test.js`. It was seen to fail.

**Cost.** Such a page asks for up to twenty unused guests a second while it renders, unless it keeps its function.
No tighter bound was added. Only asking twice tells a sign-in from another guest, so any longer pause is that much longer for which a player's calls are the guest's.
