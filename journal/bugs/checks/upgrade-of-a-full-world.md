# A player whom an upgrade put out of a full world was owed a view

**Fixed, in the check.** `reprise sim --seed 257` failed the check of liveness: "player 0 of random-1 is still owed a live view". It failed before the fix and passed after, with no other change. Later changes move the seed.

**What happened.** The world's owner had set a quota of 123 bytes, which was never lifted. Early in the calm an upgrade closed every connection, so each player had to run `connect` again.
That failed for lack of room, in the model as on the nodes, and was answered `overloaded` for 19 s, [as designed](../fleet/N107-a-full-node-turns-a-returning-player-away.md). The world went on committing throughout.

**Why the check was wrong.** It already excuses a player whose `connect` the model refuses for lack of room. But it noticed that in only two ways: a refusal before the client's first welcome, or a disconnection that names the quota.
A client reports only the loss of a connection that was welcomed. Here that said "the game has changed", and the refused attempts after it were not reported.

**The fix.** The refusal itself counts for any client that has no live view. The excuse has the same conditions: the calm has begun, the refusal names the quota, and the model has refused that player's `connect`.

**Wrong guesses.** The seed has a poison input, whose lines end the failure's summary, and it first failed after the control plane was paced. The world had recovered from the poison within 0.2 s of the calm, and pacing only reshuffled the seeds.

No directed scenario has been written for it.
