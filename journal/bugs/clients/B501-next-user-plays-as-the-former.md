# B501. `useWorld` ignored a changed `refreshToken`

**Found by** the outside test of clients and views.

**How it showed.** A page that signed in by `refreshToken` alone passed Bob's function, and Ann paid for his purchase. The hook also called the first render's function for ever, which shut a player out (B502).

**Cause.** The hook knew its options by their JSON, which drops functions.

**Fix.** The client always calls the newest function. If the options have no `token` and a function has signed the player in, each new function is asked for a token, at most once a second. The hook connects again if the issuer or the subject differs.

**Other ways.** Connecting again whenever the function differs would never end, since connecting renders. Refusing a page with no `token` would break those that work.

**Left.** A changed `WebSocket` class makes no new connection.

[B2303](B2303-former-player-stays.md) has since changed when the functions are asked, and calls wait for their answers.

**Test.** The first three in `sdk/typescript/tests/hooks.test.js`.

**Cost.** Such a page's function is called up to once a second while it is new at each render.
