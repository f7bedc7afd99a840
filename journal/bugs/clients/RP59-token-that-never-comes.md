# RP59. If one call of `refreshToken` never settled, the client neither asked again nor closed

**Found by** an earlier report, and shown again by the outside test of clients at 2f4e801e.

**How it showed.** A token was revoked, and the first request for another was lost. After 90 s the TypeScript client had asked once, and ran no call.

**Cause.** The wait for the game's function had no limit. C# had the same fault, and the React hook had it in three places.

**Fix.** TypeScript and C# ask again after 10 s, and then after twice as long each time, up to 80 s. Whichever answer comes first is taken, since the player may be signing in.
The hook waits only once for the answer that it asked for as the page loaded. It asks again after 3 s when the player has changed, and after 10 s while calls wait.
Rust's function gives its token at once, and must not block, so there is no wait to limit. C is given its token.

**Tests.** `sdk/typescript/tests/renewal.test.js`, and `a_csharp_game_whose_token_does_not_come_is_asked_again`. All were seen to fail. The tests of the hooks now close their pages, which would otherwise go on asking.

**Cost.** A function that takes over 10 s is called again while it runs.
