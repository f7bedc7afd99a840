# The outbox: how a world reaches another

## The problem

Tried as a studio would, a crossing or a payment took a service beside the cluster. That service was not replicated, and after a restore it lost one character
and doubled another, because an `#[auto]` id was given out twice. The target is 2,000 crossings a second among eight worlds, with a p99 of 30 ms.

## The roofline

The sender must commit, and then the receiver: two commits, or twice a call's reply. We add one rule, that nothing leaves until a second copy has the same hash,
since a wrong copy can be rebuilt and its message cannot be recalled. Through the log, that is a third commit.

## Where the state lives

| Option | Why or why not |
|---|---|
| Hidden tables among the game's | Rollback and snapshots come free, but every upgrade plan, query, view and binding would have to step around them. Not built |
| A `BTreeMap` behind an `Arc`, as failed timers are | The primary must hold the state that a majority attested, so each round would copy the whole map, with up to 32,768 inboxes. Not built |
| **Persistent maps (`rpds`) with a running hash** | A copy is a few pointers. The executor hands the latest and the attested state to the replicator in its ordinary progress report, so there is no queue to keep in step |

The primary therefore keeps nothing that matters. A module that does not import `outside` pays one branch and two pointer swaps in a call.
That is below what a busy machine can show. One run of the busy world with 2,500 players took 4.11 cores and 14.6 µs of its thread for each action, against 4.00 and 13.3 before.
Replaying one log took 1.48 and 1.57 s, against 1.43 and 1.93. It needs a quiet machine.

## Once and in order

- **A stream, not a name.** A world draws a random 128-bit stream with its first request, and a new one after a restore or an accepted loss. A restored request keeps its old stream,
  so the receiver knows it, and its HTTP key is the same. A new request can never be taken for an old one. That is the missing rule behind the lost character.
- **Bind before sending.** The primary logs which history a message is for before it leaves. An unbound message has certainly never left, so "no such world" is a true refusal.
  A bound one whose receiver is deleted is unknown. The binding shares a commit with the attestations, so it adds none.
- **Only exceptions are stored.** An inbox is the last number and the runs of refusals. A refusal of a stranger is stored too, or a late repeat could run after the sender had given the items back.

A wrong guess: inboxes were first forgotten by age alone. A tenant could then restore a forged outbox of 30,000 streams with dates in the future, and make another's world answer
"unknown" for ever. Strangers now get 4,096 inboxes and one emptied parcel in 50 ms, and beyond that they wait.

## When hashes are compared

`./x bench crossing --seconds 8 --seed 1`, without LTO, on 16 cores of a busy machine, with flushes of 2 ms. A reply took about 7 ms there, so read the ratio.

| Design | Crossing p50 | p99 | Reply p50 | p99 | Crossing ÷ reply, p50 | Cores |
|---|---|---|---|---|---|---|
| The usual round every 250 ms | Not run: 125 ms of waiting on average | | | | | |
| One round at a time, begun when the send has run (`outbox-one-round.patch`) | 27.3 ms | 52.9 | 7.2 | 17.3 | 3.8 | 4.5 |
| **A round in the inputs' own entry while the world is sending, several open at once** | 22.3 ms | 39.3 | 7.7 | 16.2 | 2.9 | 5.1 |

The second saves a commit and the wait for an open round, for 13% more processor time in worlds that send. With overlapping rounds, copies that each attested only their latest
might never meet. So every copy attests exactly the rounds that have news, which all of them agree on.

The last commit could go too: the primary would act on a replica's attestation as it arrives, before that is logged, and would put the binding in the send's own entry. [That came later](crossing-in-two-commits.md).

## Restoring together

The plan was a logical stamp on every message, and a restore to one stamp that every archive reaches. But an idle world's archive ends at an old stamp, and nothing tells that from an archive that was cut short.
Either the idle world drags the others back, or a message is lost.

Parcels and receipts instead carry the sender's position, and a world's state keeps the highest for each history. The restore takes each world to the time that was asked for, and then takes back any that has heard
from beyond where another stands, until none has. That is the latest consistent cut, it needs no clock, and it is checked on the very states that are restored.
In one run 116 requests were in the restored outboxes, and no lantern was lost or doubled.

## What the checks found

- The primary skips its pass while the state is unchanged, and an HTTP answer changes no state. The last call of an idle world was never logged. The simulator found it in the first scenario.
- After an accepted loss of nothing, a message to no world ends as unknown, since the stream has changed. That is the design, so the simulator's count takes such crates from worlds with a later era only.
- The fault test's first run timed out with all 600 crates in place. Its shop had been opened outside the nodes' network namespace. The shop moved, and no limit changed.
- The input that tells a world its name reshuffled the seeds, and one then found an older fault: a lone voter campaigned with entries that it had not written, and Raft panicked.

## What a second reading found

- **A flood of messages stopped the game.** Parcels were logged at once, up to 512 messages from one sender. A world whose message reducer does a millisecond or so of work and sends itself two more
  answered a trivial call in 370 ms at the median (debug build, three nodes, a busy machine). Each message is now an input of its own, which waits in the scheduler under its sender's account: 3 ms, and 20 at worst.
  The flood then ran a third as many messages. That was the scheduler of debts. With fair queueing, the median was 9 to 33 ms over seven samples and the worst 180, against 532 and 1,094 with no account.
  One that gets no turn is dropped and repeated, never refused. Webhooks share one account. Outcomes still take no turns. `crossing` has not been timed since.
- **A pass went through every destination,** on the thread that all of a node's worlds share. It now takes 128. Sending to 40,000 names took 1.5 s, against 3.8.
  We expected a neighbour to suffer before, and it did not: its worst reply was 28 ms, and is 29.
- **The clients' protocol has no such triggers,** so by its list of them the TypeScript client, like the last release's Rust one, could not read the schema of a world that has one. Clients are now shown them as `Owner`.
- **One stream served all destinations.** A receiver could read it in its own log, restore a forged outbox, and acknowledge it at a third world, which then ran none of the sender's messages. Each destination's is now a hash of the world's.
- **The simulator's shop never recovered.** One order failed again and again after the storm, and its backoff outlasted the 20 s that progress is given. The shop now fails an order at most four times, and that limit is unchanged.

Both planted bugs were caught within two seeds.
