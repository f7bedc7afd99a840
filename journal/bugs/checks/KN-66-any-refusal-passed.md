# KN-66. The simulator let almost any refusal pass

**Found by** a reading of its checks, after outside tests had found false refusals that it had passed: B103, and half of B1101.

**Cause.** It looked at a refusal's code, and not at whether the refusal was true. All of the operator's orders had one id, so it could not even tell which had been refused.

**Fix.** A refusal for good must be true of some state that its request could have met.

| It let pass | It now requires |
|---|---|
| Any refusal of an order once a node had retired, and `malformed` or `reducer_failed` in any fleet | That the words are true of that very order, in some state of the directory since the node was asked |
| Any refusal of a join that named a node which had moved | That the order's own address differs from the listed one |
| `unknown_world`, always | That no client had seen the world published when the request was made, or that it has been deleted |
| Any code for a call, a write or an import | That a schema since then bars it, that the game turns its caller away, or that the model has refused with that code |
| `bad_query` after any upgrade | That an upgrade since then has changed a table which the SQL names. For a view, that is any of the client's live queries |
| Any disconnection, and any refusal after an accepted loss | The same as of any other |
| Any passing refusal, whatever it said | That an upgrade, a full disk, a wrong copy or a poison input which it blames has happened |
| A cap on any world, once any voter had been short of room | That the node has had a copy of that world. A full disk now also reports no free bytes, without which B103 could not show. It does not where a large game may be upgraded, since the model does not know the room that takes |

The club also has a `disconnect` that reads the account, which the model requires to succeed.

**Wrong guesses.** Each of these failed a few of the first 1,000 seeds or the scenarios, and the product was right.

- A call was first judged by the schemas since the last position that anyone had seen. A client also refuses a call by the schema that it was welcomed with.
- A copy that trips over a poison input has its views doubted, as a wrong one does.
- After an accepted loss in the directory, a write needs its world's nonce.

**Test.** The planted bug `cap-for-a-full-disk` is B103, and is caught.

**What is left.** A passing refusal that blames nothing, such as "this copy knows of no primary", may come at any time in the storm. The bound on recovery is what limits those.
