# Security

## What the attack tests found

The tests were written from the list of things that a player must not be able to do. Most passed at once,
because the checks sit in one place each (`Catalog::bind`, `Schema::callable`). Four holes were found while
reading the code in order to write them. Only the first was run against the old code; the others were
closed in the same commit as their tests.

| Hole | How | Now |
|---|---|---|
| Anyone who could reach two peer ports could pass for a node, without the secret | A node proved itself to whoever dialled it. Dial A and B, and copy each one's bytes to the other | A hello says which end dialled, and the proof covers it |
| Any player could test guesses at hidden rows | `status` gave the state hash to any token. It is a *sum* of row hashes, so the difference between two is the hash of what changed | Only administrators see hashes |
| A stranger could refuse every large call | Room for a body was reserved from its `Content-Length`, before the token was looked at: 33 idle sockets took all 64 MiB for a minute | The token is checked first |
| Clients could take the last file descriptor | WebSockets were bounded only by the limit that the log shares | They get seven eighths |

The first is the instructive one. The handshake had a guard against reflecting a node's proof back at
itself, with a comment to say so, and that made it look as if relays had been thought about. Against three
real nodes, a relay of five lines carried 217 bytes each way, took the place of the true link, and both
nodes logged the other as out of reach. The test fails at "Speak TLS to clients and peers, accept the
studio's tokens, and limit strangers" and passes at the next commit.

For hidden rows, listing the paths that we could think of seemed weak. So one test builds two worlds that
differ only in what a player may not see, and requires the same answer from both to each probe, errors and
`status` included.

## TLS inside the socket

A gateway's sockets hold no buffers of their own ([gateways](gateways.md)), and the plain path was not to
get slower. So `Socket` has an `Option<Box<Tls>>`, and the plain path pays one branch. Ciphertext is read
into the thread's one buffer, 18 KiB from its start, and decrypted towards the start: what comes out can
never overtake what has gone in, since at most one record was left over from the read before. Handshakes are
made on the HTTP threads, so a storm of them delays no player who is already in.

Tickets for resuming are off. A client reconnects when its node is lost, and so to another node.

A wrong guess: that `rcgen` makes P-256 keys by default. It now makes P-384 ones, which we learnt only
because a test could not sign an ES256 token with one. The curve is named now.

## A pass for a JWT

A studio's token often lives for minutes and a game for hours, and our clients reconnect by themselves. With
the JWT alone, a failover would have thrown out everyone whose token had expired. The choices were a
callback for a fresh token in each of three clients, which also sends thousands of players to the studio's
server in the same instant, or a token of our own. The welcome already had a field for a guest's new token,
and clients already adopted it, so the pass needed no change to the protocol. Checking one is a keyed hash,
where a JWT takes a signature. The price is that a pass outlives the token that bought it.

## Revoking

Every node replays the directory, so looking a token up there is free. But a node that has just restarted
replays it from the past, when the token was good. Such a token therefore waits for the directory to be up to
date, as a query does for its world: one round trip, paid only by administrators. The planted bug
`trust-stale-grant` skips the wait, and the simulator caught it with its first seed.

Each token has an identity of its own. Had they all been `OWNER`, one that may only read could have resumed a
writer's session, whose number is easy to guess, and they would have shared idempotency keys.
