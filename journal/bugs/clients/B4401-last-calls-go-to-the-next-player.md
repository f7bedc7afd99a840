# B4401. With an inline function, one player's last calls still ran as the next

**Found by** the outside check of [B4003's fix](B4003-held-call-runs-as-another.md).

**How it showed.** A page that rendered every frame went from Ann to Bob, whose issuer was slow, and back. Bob's calls of the last 100 ms committed as Ann's.

**Cause.** A function that was passed over was judged only by the next one to be asked, which was Ann's.

**Fix.** Its calls are sent only if the functions that were asked before and after it have both named the connected player.

**Test.** `so is one whose function was passed over…` in `sdk/typescript/tests/hooks.test.js`. It was seen to fail.

**Cost.** Ann's own calls of her first 100 ms back may be refused too. That is reasoned.
