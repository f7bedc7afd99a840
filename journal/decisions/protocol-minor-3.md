# Minor version 3 of the client protocol

## The problem

Five pieces of work change what clients and nodes say: events in order, telling slow from dead, fewer bytes, queries at a rate, and a clock. A message has no length, so a client ends at one that it cannot read. Numbers that each piece chose for itself would collide, and a release should need one new minor version.

So this page assigns them all, before most are built. `docs/reference/protocol.md` has only what is built. A part that is dropped leaves its number unused. Until a release has minor 3, its parts may change, together with all three clients.

## Rules

1. A node sends a new message or form only to a client that gave `minor=3` or more.
2. A client sends a new message only after the node has offered it. A node of f116f0ee takes `minor=3` for 2, and a client meets both kinds during a rolling restart.
3. No existing message gains a field. What is new about one comes in a message of its own just before it, as `Kept` does.
4. Only a client that asks gets another encoding. The plain one stays for clients that are written by hand.

## The parts

| Part | On the wire | State |
|---|---|---|
| Events once and in order | No new message. [The gateway merges sections](events-in-order.md) | Built |
| No client without `minor` | `Closing` with `unsupported_version`, at its hello | Built |
| What this node speaks | Node 12 `Speaks {minor uint, compression uint}`, first on the connection, in place of `TakesHashes`. A client that is not sent it keeps to minor 2 | Built, with the node's id. It is sent as the socket opens |
| A pong names its ping | Client 10 `Probe {number uint}`; node 13 `Probed {number uint, time uint}`, with the world's time in microseconds. `Pong` stays for those that come unasked. A WebSocket ping carries a number, and only a pong with that number counts | Built |
| A copy is cut off | Node 14 `CutOff {is_cut_off bool}`. The socket stays, and the client may open another meanwhile | Built |
| Asking another node | Node 15 `Standing {is_refusing bool, unreachable [uint]}`, unasked, to a socket that holds its hello. It [took the place](asking-another-node.md) of `GET /v1/worlds/W/nodes` | Built |
| Newcomers wait | No message: `Closing` with `overloaded` and `retry_after_ms`, [at the hello](full-nodes.md) | Built |
| A new player goes to the right node | `Nodes` with an invitation, before `Welcome` and in place of it | [Dropped](moves-and-entering.md) |
| Entering in four round trips | One `Subscribe` may follow `Hello`, once `Speaks` has come on that connection | Built |
| Compression | `Speaks` offers it, and client 11 `Compress` takes it up. A frame that starts with 254 or 255 is [compressed](compression.md). It is not in the URL, since a browser cannot see the 400 of a node of f116f0ee. Varints were dropped | Built |
| The time of an update | Client 12 `Timestamps` asks for node 17 `Time {step_ms uint}`, the step from the last `Time`, before an `Update` or a `Subscribed`. [It is asked for](world-clock.md) | Built |
| Queries at a rate | `Subscribe` with `EVERY` in the text. Its table is 65534. Node 16 `Sampled {query uint, position uint, pieces bytes}` brings that query alone to its own position. It is never resumed, and no reply waits for it. [Its rows are a list](queries-at-a-rate.md) | Built |
| Where a result's columns come from | The next free number, `Sources {query uint, [{table uint, column uint}?]}`, before the `Subscribed` that describes a result. A client could then narrow a widened column, where it now [closes](../bugs/clients/B4807-result-changes-its-type.md) | Specified |

## Options that were set aside

- **A length on every message,** so that unknown ones are skipped. It costs a byte on each update, and a client that skips `CutOff` or `Sampled` is wrong in silence.
- **A minor version for each part.** A client would have to do all the earlier parts to get a later one, and the node would keep a branch for each.
