# N31. Honest guests who played over HTTP were throttled

**How it showed.** 5,000 guests who each made six HTTP calls a second were refused after about a minute. Under revision 4 their receipts had room.

**Cause.** Every HTTP call left a receipt for ten minutes, which at that rate comes to gigabytes on each copy. [S17](S17-room-for-keyed-receipts.md)
cut the guests' room to 256 MiB, since it could not know whether the nodes had more.

**Fix, for calls without a key.** Only its gateway repeats such a call, and that gateway's own copy tells it the first outcome. So the world need only know that the call was settled.
Gateways number these calls, and the world keeps a bit for each, for as long as it kept a receipt (`world/src/inputs/unkeyed.rs`). None is refused for room.

**Fix, for calls with one.** Nodes say in their pings what they can spare, and the primary logs a loan (`replicator/loan.rs`). With it, players' receipts may fill twice the room that the quota gives,
which is what accounts could already take. It is only for results of up to 256 bytes, so it gives nothing to S17's hoarders, and what guests borrow is not held against accounts (`world/src/receipt_room.rs`).

**Tests.** Both in `tenants/receipts.rs`, the last three in `world/tests/scenarios/hoarding.rs`, and `five_thousand_guests_can_make_six_calls_a_second_for_a_receipts_lifetime` in `world/src/keys.rs`.

**Cost.** A new input, and a field in the header and in each ping. A call without a key gets `unknown`, and not its outcome, if its node's copy takes another's snapshot just then and so never runs it.
Keyed calls are still throttled when their receipts do not fit: at that rate they need a quota of about 26 GB, and four times their 3.2 GB free on the nodes. A loan is not taken from what worlds may grow by, so a node whose
worlds fill it within ten minutes holds both for that long. A tenant's restore may bring five rooms of receipts, where it was three.

**On a second reading.** The simulator's callers now make calls without a key, from seed 1,000,000,000 on (`sim/src/checks/unkeyed.rs`). None ran twice, ran after a refusal, or was answered without running.
