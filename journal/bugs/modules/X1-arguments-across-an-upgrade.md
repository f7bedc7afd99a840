# X1. A call that met an upgrade ran with its arguments misread

**How it showed.** `pay {"payer": 1, "payee": 2}` was stored with the two swapped, when an upgrade had changed their order. Over a WebSocket `bump(5)` ran as
`bump(-2147483643)`, results were read by the wrong type, and in C# such a call never settled (also C10 and K4).

**Cause.** A logged call had only a name and bytes, and the world checked only that the bytes fitted whichever module was live.

**Fix.** Bytes are read only by the type that they were packed for.

- The gateway signs each call with a hash of its reducer's parameters and result, and the world runs it under no other.
- Over HTTP, the world passes such an attempt over without a receipt, and the gateway packs it again under the same key.
- A socket's call may have left before its client read `Upgraded`. So the gateway refuses calls of a changed reducer until the client says `Adopted`.
  An older client never does. Once it has settled one such refusal, its connection is closed.
- The Rust client, like the other two, now remembers what each call was packed for, with or without bindings.
- A result that cannot be read settles its call as unknown, in all three.
- An older Rust client without bindings sends what it queued while it was away as it is. So the world keeps the forms that its reducers have had
  (`game/former.rs`), and a client shows that it is new with `?minor=1`. If any other may have been welcomed before, the gateway refuses those of its
  calls whose bytes also fit a former form, until its queue is known to have come (`gateway/src/leftovers.rs`).
- That client goes on packing by the old schema until its view is restored, so a call made after the welcome was still misread. Such a restoration names no
  position. The doubt then lasts for the whole connection, which is closed once the view is there, and the next names one.
- A world that was made again, restored or rewound may never have had the form. But no session outlives those, and a client opens its second session at its third attempt or
  later. So in a session that is opened from that attempt on, all its first calls are refused, until one has run. So are those of a session from before an upgrade that an earlier revision made.

We had argued that a node cannot tell a queued call from an honest retry. It can: a client sends at once all that its window allows, and those calls all
acknowledge the same number. One that fitted the window and acknowledges more was made later. PostgreSQL's protocol calls no reducer.

A first connection is never in doubt. We ran the last release's three clients, with bindings from before an upgrade, against the upgraded world. Each refused the changed call itself, whether it was queued before the welcome or made after it.
Calls by name were packed by the new schema, or refused while there was none. Only bytes that a Rust program had packed by hand, with no bindings, ran as the new form reads them. Those were packed for no schema that a node had sent, and today's client sends them too.

**Test.** `signatures.rs`, `older_clients.rs` and `older_sessions.rs` (a rewind, and a cluster that is founded again) in the cluster tests, three stories in `conformance/upgrades.rs`, `payroll.rs` in the world's scenarios, and
`calls.rs` in the client's. The last release's own Rust and TypeScript clients were run against it by hand, through upgrades, failovers, a restore and a world made again. The simulator's orchard swaps the parameters of `graft` twice, and each run is checked against what its caller meant.

**Cost.** 17 bytes of log and an allocation for each call. A new client message, which a node of an earlier release would take for malformed. An older client has
one or more calls of a changed reducer refused, and reconnects once. Calls are signed at every revision, since no earlier binary can read this log.

Once a reducer has changed so that the same bytes fit both forms, an older client that reconnects, unless it [pings with its hello](../clients/N53-older-clients-first-call.md), has its calls of that reducer refused with `outdated_client`,
until it has settled one call of any reducer, or has had its view resumed and been idle until its next ping. That holds at every later reconnection too, and for one with a token whose first two attempts to connect failed.
A snapshot's header has up to 256 KiB of former forms. Beyond that, every reducer counts as changed.

An older client with a token that has needed three attempts to open its session ([N53](../clients/N53-older-clients-first-call.md)), and has made no call in it, has its first calls refused with `unavailable` even if nothing has changed. That includes those which it
queued while its session expired. One that never resumes its view, and asks for it as request 0, must give `?minor=1` to get past such refusals.
