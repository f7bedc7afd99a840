# Splitting the host

It prepares for a replicator in each [shard](shards.md), and changes no behaviour.

## The problem

One replicator thread carries about 8,000 actions a second, so a node cannot use more than six cores. The cure is a replicator for each shard, with one log and one life.
But nothing in the code said what such replicators would have to share.

- `Host` had 32 public fields, and every part of every copy held a mutable reference to it. The log's next write lay beside the directory snapshot and the node's calendar.
- Founding, the ballast, the archive's heartbeat and the fleet controller were methods of `Replicator`, so each could reach every copy. A node needs them once.
- A copy took a short turn if a chain of twelve conditions held. Nothing else named those states, or checked how one follows another.
- Four requests for a world's end each had a variant and two arms of dispatch.

## What was built

| Part | Owns | Reaches the rest by |
|---|---|---|
| `ShardState` | The writes under way, activity, randomness, world clocks, jobs, sleepers, messages between its copies, and the pacing of trims and wakes | |
| `Host` | The node's other state, in 25 fields. The disk's health left `Writes` to stay here | |
| A copy | Itself, and its shard's state | `HostView`, which gives out only shared references, and `host/requests.rs` |
| `FleetControl` | Founding, ballast, heartbeat, second histories, telling of closures, and the fleet controller | The `Copies` trait, of two methods; eight `FleetEffect`s; and the `Host`, which it may change |
| `Replicator` | The copies, their placement, links, notes, spools, and gateways' questions about one world | `FleetEvent`s |

`fleet/` is a layer before `copy/`, so the test of layers fails if fleet control names a copy's type.

## The options

**How a copy sees the node.**

| Option | Verdict |
|---|---|
| A plain `&Host`, and a queue of requests that is emptied after the turn | Not built. Copies read some requests' results in the same turn: whether a large message is still crossing, whether memory was reserved, the directory snapshot after a corruption. And sends would move among the other effects. The trace would change, and with it the proof |
| A plain `&Host`, with `Peers` divided into what is known of a peer and a link's sending state | Not built yet. It is the right end, but a link's sequence numbers are shared with pings, and how to divide them depends on each shard's having its own links |
| A view that wraps `&mut Host`, dereferences only to `&Host`, and carries out each request at once | Chosen. The compiler refuses any other change, every reading of `context.host` stays as it was, and the order of effects is the same by construction |

**How fleet control runs.** It has no mailbox or thread: the replicator calls it. With a mailbox, its steps would no longer fall at fixed places among the copies' turns, which changes behaviour.
It has four steps in a poll, and not one, only to keep the old order. Its effects are carried out after each step or event. Two of them are questions, for the node's report and for the worlds' lulls, whose answers come back as events.

Placement, fullness, and the waits for a world's start, end or abandonment were in `replicator/fleet/`, and stay with the replicator.
They make or measure its own copies, or deliver a message to one and read the answer in the same call.

**The phase.** A stored state machine cannot be exact, because the states overlap: a fenced copy may be asleep, and disputed too.
So `Phase` is read from the parts, and the first that holds names it. A new reason for a full turn must still be added there by hand.
What it gains is one name for each state, and a check at each review that the phase may follow the last.
That check and the replicator's checks at the end of a poll are debug assertions, since they run on an action's path. The simulator has them on.
The rare ones stay on in a release: a log has one founding, a node has one copy of a world, only the directory's copy speaks for it, and one heartbeat is sent at a time.

**The end.** `EndRequest` is the one form inside a node. Between nodes the four messages stay, since earlier releases must read them. Two functions in `peers/message.rs` translate.

## The proof

The simulator's trace hash covers the bytes and time of every message between nodes, every frame to a player, and every job's name.

| Run, against the binary of 2af64c02 | After | Result |
|---|---|---|
| `sim --seeds 0..60` | Each of the four steps | The same hash, `4dc658d137ef4140` |
| 16 scenarios of founding, deletion, archives and losses, with four seeds each | Each step | The same hashes |
| `sim --fleet 8 60`, which prints figures and no hash | Each step | The same figures |
| All 234 scenarios, with two seeds each | The last step | The same hashes. Three scenarios fail in both binaries |
| `sim --seeds 71000..71500`, for the new assertions | The third step | None fired. Eight seeds failed the simulator's audit of steady time, and the one of those that was tried fails it in the old binary too |

Two of those three scenarios fail that audit too. The other is `outage_with_a_slow_calendar`, at seed 10, which was not looked into.

No speed was measured. An action's path gains no allocation. A poll gains four calls into fleet control, and each message from a peer gains one.

## What a replicator for each shard must still solve

- **Requests with answers:** `send`, `send_keyed`, `reserve_memory` and `take_spool_losses`. A copy also reads back the results of `ConfirmDirectorySince` and `DirectoryNews::Corrupted` in the same turn, and the replicator that of `Abandoning` in the same call.
- **Copies read the node's live state,** such as the peers, the spools and the queue for memory. Shards will need a frozen view of it.
- **Fleet control borrows the shard's writes and randomness.** A stream of its own would change every seed's trace.
- **A new world reads the directory's world clock,** which is in the `ShardState` of the directory's copy.
- **`local_messages` assumes that a node's copies are in one shard.**
- **Links, pings, notes and the spool sender are still the replicator's.** They belong with fleet control, once there are several replicators.
