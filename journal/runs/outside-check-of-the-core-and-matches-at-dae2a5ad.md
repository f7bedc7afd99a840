# An outside check of the core and of matches at dae2a5ad

This repeats [the last check](outside-check-of-the-core-at-dae2a5ad.md) on fresh seeds, and adds conversions, other settings, old keys, and moves that must fail no call.
No recorded run lost a confirmed write, ran one twice or showed a wrong row. Directed scenes found seven bugs, and four of them concern matches. 495c5681 has all seven.

The release binary ran as separate processes. The machine was overloaded throughout, with three to ten runnable threads for each core.

## The finds

Each has a control that passes. The causes were read, and not patched.

| Id | Grade | What happens | Promise | Cause |
|---|---|---|---|---|
| B4701 | 2 | A publish that reaches a match before it is filled leaves it with none of its template's rows, and it is announced so. A setting is confirmed, and then erased | FLT-17, DUR-2 | Only requests that need the schema are refused by an unfilled match |
| B4705 | 2 | A publish to `vale*` makes an empty, lasting world of each match that expires while it plans. Those keys are then refused | FLT-18 | The command keeps the listed names without their nonces |
| B4706 | 2 | Just after a first publish or a new match, an import keeps the second of two rows with one key, or has no `counts`. A write by SQL gets 503 | RUN-15 | The gateway has the module before it has the revision, and assumes the first |
| B4703 | 2 | A webhook runs again after the world's time has stepped by five days, as when slow clocks are put right | OUT-6, TIME-2 | Deliveries age by the world's time, and not by its service |
| B4707 | 3 | A match of a template whose time is an hour ahead begins an hour before its own rows, and its timers are as late | TIME-1, TIME-2 | A match does not take its template's time |
| B4704 | 3 | Sleep silences the alarm for failed timers. The one for a held outbox never rings in an idle world | TIME-13, TOOL-6 | A sleeping copy has none of their series |
| B4702 | 3 | During a drain a few queries and imports get 307, and an open PostgreSQL connection fails every statement | FLT-1 | A request is passed on only as it arrives |

## The records

| Requests | Nodes | Runs | Faults | Calls | Result |
|---|---|---|---|---|---|
| Sockets, views, keyed calls, SQL, imports and publishes | 1 to 8 | 7 | 89 | 317,327 | Held |
| The same, through a rolling upgrade from 495c5681 | 3 and 8 | 2 | 35 | 107,772 | Held. None of 29,567 calls on sockets was refused meanwhile |
| The same with batching, more threads, frequent snapshots, or calls that loop | 3 and 4 | 4 | 73 | 229,665 | Held |
| Messages, HTTP calls, deletions, forks and matches. One run had a grace period of half a second | 3 to 8 | 5 | 83 | 95,544 | Held |
| Sleeping worlds with timers, jobs, webhooks and 423 matches. Two runs had nodes of 64 MB | 3 to 8 | 7 | 99 | 7,726 | Held |
| New: 605 upgrades that converted keys, timers and jobs, with changing quotas, failed timers and outcomes that were put back, and the Rust client as the watcher | 3 to 5 | 6 | 60 | 28,355 | Held |
| The same, through a rolling upgrade | 4 | 3 | 25 | 10,911 | Held, but see below |
| New: keys of every age, in worlds that sleep | 4, and 3 | 2 | 91, and none | 11,079 keys | Held. Only the run with no faults saw receipts expire: 172 retries got `key_expired`, and 75 plain keys ran again (WEAK-14) |
| New: only drains and clean stops | 4 and 5 | 3 | 54 moves | 34,346 requests | B4702 |

The four earlier scenes of racing keys, local reads and a founder's old images held too. The checkers caught all 27, 9, 20 and 10 kinds of spoilt record. That of old keys was not tried on one.

Two of the rolling runs with conversions first failed on 37 keys that were refused and then had another outcome. Each refusal came before the last node was upgraded, when a refusal leaves no receipt. Both records passed once the checker knew that.
In the third, one spoilt record fell under that allowance, and was replaced.

Single scenes also held: sixteen kinds of first request to a sleeping world, timers at the ends of time, messages to impossible names, and 3,348 requests that each followed a change at a random node.

## Not covered

Corrupted memory, poison inputs, worlds of over 116,000 rows under faults, TLS, restores, outages of the archive, and the other client libraries. The earlier scene with faults at each mix of versions was not run.

## Leads

- One run of clean stops and ordered failovers had 349 of 6,927 requests fail, most for want of a primary, while the machine had ten threads for each core. With stops alone and less load, one of 12,796 did, and an upgrade caused that. Ordered failovers were not run again.
- A request that comes as its match expires, or just after a deletion, may wait a second and get 503 in place of 404.
- A match that expires after its plan ends a staged publish.
- By reading, `PUT quota` can be answered 503 after the directory has taken the new quota.
- Under a fault every ten seconds, no guest's receipt expired in sixteen minutes. That is safe, but they take memory.
