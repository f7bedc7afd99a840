# B2303. `useWorld` could still keep the former player

**Found by** the outside test of the fixes to modules and clients.

**How it showed.** A function that never answered kept Ann connected for good. A page that rendered often kept her for up to a second (B2304). A guest who signed in by `refreshToken` stayed a guest (B2305).

**Cause.** The fix to B501 made one check at a time, paused a second after each, and checked only once a node had asked for a token.

**Fix.** A check waits for no earlier one, and the pause is 100 ms. A guest counts as a player, and the next connection asks for its token first.

That still let a purchase run as Ann while Bob's function had yet to answer. So a call that is made after a new function has come is now kept back until that function, or a later one, has named the same player.
If it names another, the call is refused. A guest's calls do not wait, since signing in may never end.

**Other ways.** Closing the connection, or hiding its rows, at each new function would never end for a page whose function is new at every render. So Ann's rows stay until Bob is known.

**Test.** Five more in `sdk/typescript/tests/hooks.test.js`.

**Cost.** A page with no `token`, whose function is new at each render, has it called up to ten times a second. Its calls wait for the next such answer, so they wait throughout an outage of its issuer. Passing `token`, or keeping the function with `useCallback`, avoids both.
