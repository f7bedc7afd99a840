# The network as a stage, and a node that is full

## The problem

Nothing measured the network, so nothing was given up when it filled, and newcomers were let in until no one was served. Six places decided that a world was behind, and two took their bounds from the peers' time-out.
[An earlier attempt](congestion.md) slowed only watchers. But in `squeeze` a node's packets to its peers are a large part of its need too.

## What was built

**One table** (`actor/src/lag.rs`) gives the lag for each response. The gateway's three trackers of the wait from a commit became one, and the executor's bounds no longer follow `peer_timeout`.

**The network's lag** is the least queue of any link, since a queue on one link may be that peer's. While it is over 35 ms, a *spacing* grows by half in each 100 ms, from 50 to 500 ms. It then halves in 2 s.
Watchers are written to once in that time, and peers once in a fortieth of it. No one is invited. From 200 ms, newcomers wait.

**Newcomers are refused at their hello.** A 503 before the upgrade was planned, but browsers cannot see one, it would need a flag in the URL that anyone could set, and it would shut the owner out. By then TLS has been paid for either way.
What makes a refusal cheap is that it is rare: each names another time, so that they come back at 2% of the node's players a second.

One world's overload does not shut the node's entrance, or one flood could. A world's own newcomers wait only once it refuses a session that has no call in flight.

## What each part gains

`squeeze --only world --seconds 10` on 8 cores, with clients that [keep their sockets](protocol-minor-3.md) in every row. **Each row is one run,** of a build with switches, and counts from the moment that the cap begins.

| | Within 1 s at 80% | Its p99, in ms | Within 1 s at 60% | Answered at 60% | Its p99 |
|---|---|---|---|---|---|
| Everything | 100% | 278 | 100% | 100% | 891 |
| Calls are repeated [without evidence](slow-or-dead.md#evidence-of-loss) | 100% | 329 | 7% | 39% | A miss |
| Watchers' writes are not spaced | 99.99% | 767 | 3% | 47% | A miss |
| Peers' writes are not spaced | 100% | 308 | 7% | 69% | A miss |
| Neither is (2% of the processor was stolen) | 100% | 355 | 18% | 89% | A miss |
| Nor are calls traced, and time-outs are fixed | 100% | 587 | 5% | 10% | A miss |
| Everything, with the clients of f116f0ee (an earlier build, without the last time-out) | 15% | A miss | 1% | 1% | A miss |

So patient clients remove the cliff at 80%, and at 60% every part is needed. That either spacing alone did worse than neither is not explained, and may be noise. No run had a wrong answer.

## The fleet, and the surge

These are single runs on a machine with a load of 70 to 150. The first had reserved cores, and the old clients with a patience of 5 s.

| | Measured | Target |
|---|---|---|
| `recovery_s` | 1. With a calm p99 of 95 and 368 ms, and the new clients: 11 and 2 | 5 |
| `loss_recovery_s` | 8, of which the clients' patience is 5. Then 10 and 11 | 5 |
| `surge --players 800 --seconds 30`, while players arrive | 1,022 were admitted. All calls were answered within 1 s, with a p99 of 210 to 320 ms | 100 ms |
| After the nodes were tripled | **A miss.** 1,347 of 1,600 were in after 4 minutes, with 18,720 misses and 133 players away for 5 s | All in 2 minutes |
| `reentry_s` | 10 | |

The surge ran before moves put played worlds first. Its worlds were new, so none moved for 70 s, and the moves then shared links that were already full. With clients that left at every `CutOff`, it collapsed for good.

## A mistake in the benchmark

On a starved machine the nodes were already spacing their writes when "calm", so the need read 4,400 packets for 8,400, and the caps were 42% and 31%. The world then answered 56% of its calls, and none. The benchmark now waits for four seconds in which no node has any spacing.

## What stands in the way

- **Below the packets that calls and replies need, nothing is shed.** That is the run above. Replies could wait for company as updates do.
- **The entrance shuts late for a p99 of 100 ms.** Finding the limit takes a queue of 35 ms, every few seconds. A node could remember the spacing at which that came, and probe seldom.
- **Moves ignore the network.** A snapshot's transfer from a full node competes with its players. Placement counts no packets.
- The rule for full processors is tested only in a model. `squeeze` has only the Rust client.

## A second reading

**Found:** a world counted as late by its whole wait, which includes its own running time. So a game with 30 ms ticks and few calls would have shut the entrance for good at 200 players, on a node with idle cores.
Changes now say how long they ran, and only the rest counts against newcomers. Asking that the world's queue never empty would not do, since small worlds on a full thread wait for each other, and not for themselves.

**Left:** a path that lengthens by over 35 ms on all of a node's links at once passes for a queue, until it has been learnt at 1 ms a second. That was reasoned, and not timed.

[A later page](strained-nodes.md) adds losses and late processors as signs, and has the node remember its limit.
