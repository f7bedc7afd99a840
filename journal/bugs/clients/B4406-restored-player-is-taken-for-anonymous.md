# B4406. A page that first got an anonymous account held no calls for its real player

**Found by** the outside check of [B4107's fix](B4106-page-and-its-issuer.md), which caused it. No release had it.

**How it showed.** As the page loaded, its function named an anonymous account, and from then on Ann. Later Bob signed in slowly, and his purchase committed as Ann's.

**Cause.** Two different answers made the hook take the function for one that makes players. Only a check could correct that, and a function that is kept is never checked.

**Fix.** Such a function is checked once more when it has given the connection its player. Comparing that player with the second answer was not chosen, since the session may be restored after that.

**Test.** `a player whose session is restored as the page loads…` in `sdk/typescript/tests/hooks.test.js`. It was seen to fail.

**Cost.** A page that connects with a function that makes accounts asks for two more, which it never uses.
