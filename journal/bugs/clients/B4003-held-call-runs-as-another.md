# B4003. A React page ran one player's held call as another

**Found by** the outside check of clients at b27bd50b.

**How it showed.** The page went from Ann to Bob, whose function was slow, and back to Ann. Bob's purchase committed as Ann's. So did a call that was made while the page was signed out.

**Cause.** When a function named the connected player, the hook sent the calls of every earlier function too.

**Fix.** A function answers only for its own calls. Those of a function that the pause of 100 ms passes over need the answers of both its neighbours ([B4401](B4401-last-calls-go-to-the-next-player.md)). Once a later function has answered,
the calls of one that failed are refused with `unauthenticated`. One that is still out gets three seconds more, and later calls wait behind it, since calls keep their order.

Asking a failed function again was weighed. One that reads the page's present state would name whoever has signed in since.

**Left.** A player who comes and goes within that pause is never asked for. Asking every function under which a call was made would cost a token for each frame.

**Tests.** `a call is refused if its function names no one…` and the next, in `sdk/typescript/tests/hooks.test.js`. Both were seen to fail.

**Cost.** A page with an inline function has its calls refused, where they used to wait, if they are made while its issuer fails. That is reasoned.
