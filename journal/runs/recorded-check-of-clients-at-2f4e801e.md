# Recorded check of clients at 2f4e801e

No confirmed call was lost or doubled, no refused call ran, and no view, event or query was wrong. Four lesser faults were found, each with a script:

| Id | What goes wrong |
|---|---|
| [B9601](../bugs/clients/B9601-every-on-an-older-node.md) | In a rolling upgrade, one query with `EVERY` costs a client its whole view, for good |
| [B9602](../bugs/clients/B9602-times-stand-still-on-an-older-node.md) | On a node of the last release, updates keep the time of the last one before the move |
| [B9603](../bugs/clients/B9603-drain-fails-players-queries.md) | A drain, or a read copy's removal, fails players' one-off queries |
| [B9604](../bugs/backups/B9604-restore-drops-read-copies.md) | `restore --replace` silently drops a world's read copies |

## What was run

`tests/known-bugs/record-6/storm.py` plays one world with the TypeScript, Rust, C# and C++ clients, eight players of each, through generated bindings. From seed 6 on, f116f0ee's TypeScript and C# clients played too.
Players come and go. They make calls that pay, fail, panic or loop, singly and 25 at once, some with time-outs. They make one-off queries, and keep changing a view of conditions, a limit, named columns, events and a query with `EVERY`.

Nodes were killed (one, two or all), stopped, rebooted, wiped, paused and cut off: from their peers, from one peer, silently from everyone, and in their answers to clients alone. Clients were paused, and modules published.
There were 15 storms of 30 to 200 s on five cores, with 211 episodes of faults, 513,000 calls, 41,000 queries, 3.1 million updates and 5.6 million events.

| Options | Seeds | The cluster |
|---|---|---|
| `--readers` | 1, 2, 3, 10, 11 | Two read copies, one of them confined, which are also removed and added |
| `--full` | 4, 5 (no faults), 7 | 750 more players overload the world. Seed 4 had another load, which filled no node |
| `--mixed` | 6; 8 with readers; 15 full | Each restart draws this release or f116f0ee, at revision 7 |
| `--old --readers` | 9 | Only f116f0ee |
| `--operator --readers` | 12; 14 full | Drains, and four restores in place, some beside a cut |
| `--sleepy --readers` | 13 | All players leave every six seconds. It was not confirmed that the world slept |

In the full storms, clients of all four kinds were told to wait, 121 times in all. Views had no `EVERY` where a node might be older, because of B9601.

Apart from the storms, 1,668 random live queries were put to a node of each release in one cluster, with joins, subqueries, limits, totals and a rule. Both refused the same 258.
The other 1,410 were resumed from one release on the other three times while their rows changed, and always had the rows and column types of a view that stayed. A rule with a `COUNT` subquery, which an older node could not read, was refused.

## The checker

`check.py` runs the world's journal of calls on a model, and compares every line that a client was told with the model at its position.
With `--spoil` it makes one mistake at a time in a sound record, and it caught all 15: a lost call, one that ran twice, a refused and a failed one that ran, a wrong value, no verdict, verdicts out of order,
a wrong row, a wrong sample, a position that falls, a lost and a repeated event, a stale query, a copy that differs, and a lost arrival.

It was changed twice after a result. It first missed the lost arrival, since the C++ and Rust players did not say who they were; seeds 1 to 4 have that gap.
And seed 12 flagged seven newcomers who were told `unknown_world` during a restore. The protocol has only a welcomed client wait then, so a record with a restore now allows it.

## Verdicts

| Promises | Verdict | Notes |
|---|---|---|
| Guarantees 2, 3, 6, 7 and 8; RUN-1, RUN-4, RUN-6, RUN-12, ORD-6 | Held | No unflushed write was dropped. Guarantee 6 was judged by positions, and not by epochs |
| Guarantee 4 | Held | Only by one table's final rows at each node. Hashes were not compared |
| Guarantee 5 | Held | For each client's view, and for its verdicts. See the first lead |
| Guarantee 9; VIEW-1, VIEW-3 to VIEW-6, VIEW-10, VIEW-11, VIEW-18, VIEW-23 | Held | The views were small. K8-7 and B8103 did not show |
| Guarantee 10; ORD-7 | Held | No query was behind anything that any client had seen before it was asked |
| Guarantee 1 | Not tried | No disk was stalled. Nothing that a client saw was gone later |
| FLT-13, read copies | Held | B9604 is beside it |
| LIVE-27, and waiting at a full node | Held | No resumed session was told to wait. The lengths of the waits were not judged |
| LIVE-2, LIVE-20 | Held | Every request was answered in the end, and no invitation took a view back |
| RUN-13, UPG-8 | **Broken** | B9601. They held for every view that both releases can run |
| TIME-17 | **Broken** | B9602. The storms do not check times |
| VIEW-17, FLT-1 | **Broken** | B9603, for queries. No call failed in its drains |
| BAK-8, BAK-9 | Held | Only for restores of the latest moment. Arrivals and leavings alternated throughout |
| RUN-2, RUN-3, RUN-8, RUN-14 to RUN-21, the other TIME and BAK ids, SEC, OUT, TOOL | Not tried | No run had HTTP keys, SQL writes, timers, messages, tokens, TLS or a publish that changes a column |

## Leads

- **A one-off query's answer can name a lower position than the update just before it,** with no fault, in about one query of fifty. It was never behind what had been seen when it was asked, which is what the simulator checks. WEAK-8 lists only retries and local reads.
- **A restore in place of an overloaded world kept it fenced for about 20 and 50 s,** in seed 14. The cause was not traced.
- Between the deletion and the opening, a newcomer gets the final `unknown_world`, and is advised to publish, although the name is pending. So is one who has already waited for seconds at the fence.
- A copy that is lagging, catching up or cut off names no other node to a newcomer. One who was given only its URL gives up after ten seconds, even if two voters serve.
- After `session_expired`, a client that was welcomed before counts as present for 20 s, and cuts a full node's wait to under a second (`failed` in `sdk/client/src/sans_io/nodes.rs`). Only read.
- `on_overrun` (`crates/actor/src/entrance.rs`) lowers a shut entrance's room even when the node has under 200 players, where no one should wait. Only read.
- In seed 15, one player of the last release's TypeScript client waited 16 s for a call after a fault of one second, at a full node. It was not traced.
- Not run: the revision rising under these clients, f116f0ee's Rust client, plain C, large views on read copies, and a rotation of secrets beside a confined reader.
