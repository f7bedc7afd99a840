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
