# X1. A call that met an upgrade ran with its arguments misread

**How it showed.** `pay {"payer": 1, "payee": 2}` was stored with the two swapped, when an upgrade had changed their order. Over a WebSocket `bump(5)` ran as
`bump(-2147483643)`, results were read by the wrong type, and in C# such a call never settled (also C10 and K4).

**Cause.** A logged call had only a name and bytes, and the world checked only that the bytes fitted whichever module was live.

**Fix.** Bytes are read only by the type that they were packed for.

- The gateway signs each call with a hash of its reducer's parameters and result, and the world runs it under no other.
- Over HTTP, the world passes such an attempt over without a receipt, and the gateway packs it again under the same key.
- A socket's call may have left before its client read `Upgraded`. So the gateway refuses calls of a changed reducer until the client says `Adopted`.
  An older client never does. Once it has settled one such refusal, its connection is closed, and the next welcome leaves no doubt.
- The Rust client, like the other two, now remembers what each call was packed for, with or without bindings.
- A result that cannot be read settles its call as unknown, in all three.

PostgreSQL's protocol calls no reducer. An older Rust client without bindings that made a call while offline still sends it as it is, and no node can tell: its bytes are just those of an honest call in the new form. That is in the known issues.

**Test.** `signatures.rs` in the cluster tests (HTTP under load, and bare sockets), two stories in `conformance/upgrades.rs`, `payroll.rs` in the world's scenarios, and
`calls.rs` in the client's. The simulator's orchard swaps the parameters of `graft` twice, and each run is checked against what its caller meant.

**Cost.** 17 bytes of log and an allocation for each call. A new client message, which a node of an earlier release would take for malformed. An older client has
one or more calls of a changed reducer refused, and reconnects once. Calls are signed at every revision, since no earlier binary can read this log.

**Why what is left has no fix.** Take two runs of that older client, in which an upgrade swaps `payer` and `payee` while it is away and its session expires. In the first, the game calls
`pay(payer: 1, payee: 2)` just before the welcome. In the second, it calls `pay(payee: 1, payer: 2)` just after. Both send `Open` with a new nonce, and then the same bytes, and the network can
deliver those at the same times. The client says nothing else: its hello has no version of its own, and it ignores whatever a node might add to a welcome. So a node does the same in both runs.

If it runs the call, the first run is wrong. If it refuses, it refuses an honest call, and it must refuse the retry as well, since the first game may have made two calls while it was away.
Nor can it wait for a refusal to be acknowledged: a client queues 65,536 calls and sends 4,096 at a time, and a script that connects for one call would never get it through.
So every client of an earlier release would lose the use of any reducer that has ever changed.

A session that is *resumed* does show that it is older than the upgrade. But the same two runs exist there, so a node could only end every such client that goes on to call the changed reducer, honest or not. A hello does not tell an older client from a new one, so that needs an addition to the protocol. It has not been tried, and it would still leave the case above.
