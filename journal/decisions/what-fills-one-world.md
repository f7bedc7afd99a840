# What fills one world: 20,000 players, and a million transfers

## The problem

20,000 players allow the world's thread 5.9 µs an action, and a million transfers allow each stage 1 µs. Both are **missed on Zen 3.** This page has where the time goes, and the little that was gained.
The runs are of a guided build with a stale profile, on an idle Zen 3 machine of 32 cores. None had a wrong answer.

## 20,000 players

`capacity --players 20000 --seconds 15`. Times are µs an action on the busiest node. An action comes every 8.3 µs.

| | Answered, of 120,000 a second | World's thread | View actor | Four gateways | Replicator | Generator, on 8 cores | Stolen, % |
|---|---|---|---|---|---|---|---|
| With the profiler | 110,200 | 8.3 | 6.8 | 33.7 | 5.0 | 73 | 0.06 |
| Without | 112,800 | 8.4 | 6.9 | 33.6 | 5.9 | 70 | 1.3 |
| With no snapshots due | 109,300 | 8.7 | 6.7 | 34.4 | 5.1 | 73 | 0.26 |
| All that there is | | 8.3 | 8.3 | 33.3 | 8.3 | 67, polling included | |

So **the gateways are as full as the thread,** and the view actor is at 82%. A faster thread alone would not hold 20,000 on nodes of eight such cores.
We had guessed that the copying after each snapshot's freeze mattered. Without snapshots the thread was no cheaper.

| The world's thread | % of its work | |
|---|---|---|
| Lookups, and following trails | 26 | `Tree::get` 11, `LookAhead::push` 9 |
| The module's code | 16 | |
| Writes and indexes | 12 | |
| Copying and allocating | 11 | `memmove` 7 |
| Sessions and receipts | 8 | Half of it is the one cache miss in `Sessions::warm` |
| The sandbox and the transaction | 9 | |
| Decoding, timing and handing over | 5 | |

With no node around it, the same mix for 20,000 players at 1 GB takes **2.9 µs on Zen 5,** without LTO and beside other work. There `Tree::get` is about 45 ns a lookup, against 25 to 30 in the cache.
Taking away every wait for memory and all copying would leave about 5.3 µs on Zen 3, by our reading of the profile. That is the roofline, so 5.9 needs nearly all of it.

**Of the four savings that had been proposed, only a part of one was built.** These are estimates from the profile.

| Saving | At most, µs | Why not |
|---|---|---|
| Fetching the rows that arguments name | 0.2 | Lanternfall's are a vein, which the trail has, and a popular offer. It would pay where arguments name cold rows |
| One flat buffer for undo and the handover | 0.5 | It changes every reader of `Change`. An entry's changes are now dropped as soon as they are in the flat log, so the next entry's use the same lines |
| Decoding elsewhere | 0.1 | It is 0.6% of the thread |
| A dense table of sessions | 0.3 | A snapshot shares each session by its pointer |

## Transfers

The world's thread is the fullest stage, and the primary's replicator is next. Three things were changed.

- **Longer announcements.** An executor that was behind woke its view actor and its replicator for every 256 changes and replies, which is 85 transfers. It now goes on for 400 µs, or to 2,048.
- **Changes are dropped after each entry,** as above.
- **Runs of admissions.** Each call of a pipeline took a place in the scheduler's queue and left it at once. An account now goes on while it would be first. The order is the same.

`transfer --no-peers --seconds 4 --in-flight 10240`, from one binary with switches, in turn. Times are µs on the busiest node.

| | A second | World's thread | Replicator | View actor |
|---|---|---|---|---|
| None | 557,000; 616,000; 572,000 | 1.64, 1.56, 1.67 | 1.37, 1.31, 1.49 | 0.24, 0.26, 0.24 |
| All | 578,000; 574,000; 638,000 | 1.56, 1.59, 1.41 | 1.21, 1.16, 1.12 | 0.12, 0.16, 0.14 |
| All but the announcements | 607,000 | 1.51 | 1.22 | 0.27 |
| All but the runs | 631,000 | 1.46 | 1.38 | 0.15 |
| All, with 5,120 in flight | 681,000 | 1.43 | 0.91 | 0.16 |

So the runs take 15% off the replicator, and the announcements 40% off the view actor. The thread gains about 6%, which is near the noise, and **the rate's gain is within it.**
The thread is now 90% busy at 10,240, where it was 91 to 96. We did not find out why.

What stands in the way is a flat profile: the module's code 14%, `memmove` 11, `Store::write` 9, `Game::run` 9, the receipts 9, lookups 6, and timing each call 5.
A transfer takes 0.7 to 1.0 µs with no node around it on Zen 5, so the node's share is no longer most of the gap.

## Two traps in measuring

- `perf report --comm` with `--sort sym` merges a symbol's samples from all threads, and then keeps or drops them together. It showed 40% of a gateway in `memmove`, which was 5.
- Without LTO, `memchr`'s intrinsics are not inlined, and the reset's search of the card map seems to be 9% of a transfer. It is 3 in what ships.
