# Who is there

## A client that vanishes

The documents promised `disconnect` five seconds after a player became unreachable. But the five seconds
began only when the socket closed, and a laptop that is shut closes nothing. With packets dropped, one
player left after 944 s, when TCP gave up, and one who was sent nothing was still there after 1,200 s.
The simulator had silent sockets all along. It had no check that anyone noticed them.

| Option | Against |
|---|---|
| TCP keep-alive, with a limit on unacknowledged bytes | A proxy answers for a client that has gone, and so does the kernel of a hung one. The simulator cannot see it |
| The client must send `Ping` | A browser may run a background tab's timers once a minute, or not at all |
| A new message that the client's code answers | It fails in a frozen tab, and breaks every other client |
| **A WebSocket ping, only to a client that has been silent** | It waits behind a large view on a slow link |

A browser answers that ping without the page. A test holds a page's scripts in Chromium's debugger for
longer than a silent client lasts, and the page stays connected.

Any byte counts as life, so a player who acts is never pinged. One who only watches gets 2 bytes and
sends 6, every six seconds. With 5,000 such sockets on one node, its gateways used 554 ms of processor time in
30 s for 24,756 pings: 1.8% of a core, or 22 µs a ping. That was one run, of the development build, at a load
average of 94. Our own clients already ping each second while they hear nothing, so an idle one costs nothing more.

The gateway counts its own checks and not seconds. With a deadline, a node that was paused for a minute
would wake and drop every player before reading their pongs. Each connection is checked on a schedule of
its own, since one sweep that pinged 5,000 would hold up replies for 40 ms at 8 µs a write.

### What the new check found

The simulator now requires that no session stay attached to a client that has gone. Seed 123 broke that
at once, for another reason. A guest said hello, the claim was committed, and that node's disk filled
before its copy executed it. The gateway closed the socket, and waited to be told which session to
detach. It never was, and the node was alive, so nobody else spoke for it.

The missing rule is that whoever proposes a claim must take it back without waiting to hear. So a
connection that closes before its welcome now logs `Abandon`, which names the claim and not the session.
One gap is left: a copy that can never again reach its primary, on a node that stays up, detaches nothing.

## `connect` and HTTP

A player whom `connect` turned away could still call and read over HTTP.

| Option | Against |
|---|---|
| Run `connect` for each request, and keep what it does | A game that counts sessions counts for ever |
| Run `connect` and `disconnect` around each request, or around a burst | A query makes the player appear in the game. Every read becomes a write, and needs a primary |
| A new hook | Every module that exists stays open |
| **Run `connect`, and always roll it back** | It runs once for each request |

For a call, the world does that just before the reducer, after looking for a receipt. So a ban and a call
are in the log's order, and a retry of a call that ran still gets its outcome. For a query, the copy that
answers does it alone, which is safe because a rollback leaves no trace. It passes the node's time, since
an idle world's clock stands still and a ban for an hour would never end. Administrators are not asked
about, or a module could lock its owner out.

At first that run was free for a call, so a player for whom `connect` looped could spend its whole budget
with every request. It is now throttled and charged by the same code as the `connect` of a socket.

Only one seed in 500 had a reader who was turned away, and nothing checked that one who should have been
was. Now some random games refuse everyone while a timer is set, and each HTTP query's answer or
refusal must be one that the model's `connect` gave at a position that the query could have read.

## Ending a session

`tx.end_sessions` takes effect at the end of the input, and `disconnect` runs in a later tick. Running it
at once would let one call run any number of hooks, each of which may end more sessions.

A restore needed the same stage: a session that is over, of which the game has yet to be told. It used
to make up new ids for those. Now that hooks see the id it keeps the old ones, so that `disconnect` finds
the row that `connect` wrote.
