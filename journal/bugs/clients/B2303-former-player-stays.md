# B2303. `useWorld` could still keep the former player

**Found by** the outside test of the fixes to modules and clients.

**How it showed.** A function that never answered kept Ann connected for good. A page that rendered often kept her for up to a second (B2304). A guest who signed in by `refreshToken` stayed a guest (B2305).

**Cause.** The fix to B501 made one check at a time, paused a second after each, and checked only once a node had asked for a token.

**Fix.** A check waits for no earlier one, and the pause is 100 ms. A guest counts as a player, and the next connection asks for its token first.

**Left.** The former player stays until the new function has answered.

**Test.** Two more in `sdk/typescript/tests/hooks.test.js`.

**Cost.** A page with no `token`, whose function is new at each render, has it called up to ten times a second.
