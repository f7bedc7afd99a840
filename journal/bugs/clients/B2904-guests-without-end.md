# B2904. A React page for guests connected again without end

**Found by** the outside check of clients at e74c00ea.

**How it showed.** Its inline `refreshToken` asked for a new guest. The page was about 300 players in five seconds.

**Cause.** The fix of B501 took a token of another player for a new sign-in. Connecting rendered the page, which brought a new function, and so another player.

**Fix.** The hook asks such a function twice. If it names two players, it makes them and stands for no one. It is followed only away from a player who had signed in. It was then asked at most every five seconds, which caused [B3608](B3608-calls-go-to-the-guest.md).

**Test.** `a function that makes a new player each time is followed at most once` in `sdk/typescript/tests/hooks.test.js`.

**Cost.** One more request at each change of player. A page like that one asks for two unused guests at each check.
