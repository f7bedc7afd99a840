# Short passes on a node with room, and the cliff on a full one

## The problem

`fleet-capacity` held 1,200 players a core, at about 330 µs an action, and the target was 1,600. In the night of 30,000, a calm call took 41 ms inside a node that had three of its eight cores idle.

**The target of 1,600 is missed.** The night's call now takes 17 ms, with every other change of that time in it.

## The limits

At 1,600 players a core, an action may take 312 µs with the core full. Replies are prompt only below about 85% of that, or 265 µs.

| | It must cost | It did |
|---|---|---|
| A call in the night | A round trip of 6 ms, a flush of 1, and its turns: about 9 ms | 41 ms. It waits for half a pass six times, and passes were near 4.5 ms |
| A player's packets in a second | Two replies, and *r* / (1 + 0.04 *r*) writes for *r* changes: 10 in a world of eight, and 22 in a large one. About 17 on average | 20 |
| A write, by the shares below | The kernel's part, which is three fifths | Sealing, compressing and scheduling are the rest |
| A tick or a call on a replica that stands by | Its execution, in a batch | That, unless the replica had one player. It then had every entry's turn, on both nodes |

## Where the time goes

These are unwound stacks of 29,000 samples, in one run of 400 players a core with TLS, on nodes of one core. The pressure was fixed at full, and the players were kept gathered.
The build had no LTO or profile, and the machine was compiling, so an action took 1,015 µs. Compare only the shares.

| | % |
|---|--:|
| The replicator, with its sockets | 25 |
| Writes to players: the kernel; TLS; compressing and framing; the schedule and the rest | 11; 2; 3; 2 |
| Reading calls, admitting them and copying changes | 6 |
| Changes of view, in gateways and view actors | 5 |
| Executors of primaries; of replicas, with their history | 9; 10 |
| Matching; mirrors; history; checking feeds | 4; 1; 1; 1 |
| The log. Of this, 2.4 is the slow disk's stand-in looking for its flag | 7.5 |
| Audits | 2 |

No function has 4%. The first are `memmove`, the allocator's taking of a block, and the search of a `BTreeMap`, whose largest caller has 0.6%.

## What was built

| Change | Why | By itself |
|---|---|---|
| Passes grow only while no core is idle | One full replicator made every shard rest for 4.5 ms | On twelve machines, settings in turn: a call took 38 ms for 46, and a node 0.05 of a core more |
| With idle cores, a replicator of 0.3 of a core has a shard alone, never rests, and makes no pressure | A call visits a replicator three times or more | There, 34 ms for 46, and 250 for 497 at the slowest 1%, for 0.13 of a core. **Packets to peers rose from 1,500 a second to 7,600** |
| A loaded node tells ticks by their even beat | By chance, nearly half of a small world's changes followed two quiet gaps, or one long one, and went alone | 9,620 packets a second for 10,760, in one pair side by side. 2.0 ± 1.3% of the time, switched each second in one run |
| A node that batches waits 44 µs for each waiting write, and not 12 | The wait had followed the pressure, which the second change took away | With 22 µs the night still had 20 packets a player. With 44 it is at the bound of 40 ms from about 1,500 players. That is counted, and not measured |
| A turn may go on for 1 ms on its thread | An executor pings its view actor every 160 ms. The answer came during its turn, so a second went to the pool | Nothing on one core: 0.2 ± 0.5%, switched each second. In the night the pools' threads took 0.09 of a core for 0.19, and waited for one 0.09 for 0.25, with other changes |
| TLS and the compressor's head are fetched a write ahead | Those misses were 3.5% of the night's gateways | Not measured |
| Gathering goes on once anyone has moved | After fruitless invitations it paused for 10 s, even after one that worked | `lead_keeps_changing` failed in 1 seed of 24, and now in none of 60 |

## The cliff

"While all are slow, nobody moves" did not hold. A replica on standby has no players, so nothing told it that it was slow. When a primary was 40 ms late for 160 ms, each replica took a player, who then had to stay a minute.
That relieved the primary of next to nothing, and ended the standby, which [saves over a quarter of a fleet's time](small-worlds.md). So more primaries were late.

Three slices ran side by side on a quiet 32-core EPYC virtual machine, on nodes of two cores, without LTO or a profile. Together they are about a sixth slower than one alone, so **every one was overloaded,** and spaced its writes.
Under 0.1% was stolen, and no answer was wrong. *New* has every part's first changes, and all of the above. Each cell has one figure for each run.

| | Players a core | µs an action | Reply p50; p99, ms | Misses | Worlds with players on several nodes |
|---|--:|---|---|---|---|
| c0cd0439f | 1,200 | 385; 365; 386 | 78, 309; 37, 78; 58, 235 | 192; 0; 277 | 238; 50; 240, of 245 |
| With TLS | 1,200 | 396 | 62, 456 | 1,560 | |
| It entered late, and so ran partly alone | 1,400 | 303; 319; 289 | 75, 400; 46, 186; 44, 140 | 672; 99; 115 | 237; 267; 250, of 280 |
| With `--huge-pages` | 1,400 | 346; 333 | 79, 256; 54, 219 | 1,063; 380 | 276; 272 |
| New | 1,400 | 331; 320 | 49, 181; 41, 807 | 137; 2,047 | 268; 117 |
| With TLS | 1,400 | 334 | 50, over 1% missed | 8,947 | |
| New | 1,600 | 301 | 68, 347 | 1,552 | 310, of 315 |
| With `--huge-pages` | 1,600 | 298 | 69, over 1% missed | 4,262 | 306 |
| **Gathered worlds are relieved only of a stutter** | 1,600 | 293 | 52, 140 | **0** | **68** |

The only two runs with no miss are the two that stayed gathered. 
**The cliff is still there.** [This patch](full-slices/stay-gathered.patch) has a milder form of the last row's rule, in which a node that has an idle core, or is under half full, still relieves its peers. Only its unit test has run.
It changes a rule for slow nodes, which takes a night on separate machines that shows the gain. The nights' nodes have idle cores, so it would do nothing there.
The run with TLS had its HTTP threads busy, so players were reconnecting. That was not traced.

## What failed

Variants took turns of 2 s within three runs of 1,400 players a core, by [this patch](full-slices/switches.patch), which has the runner. Times are from a call's admission to its answer.
Those nodes were overloaded, and each variant inherited the last one's queue, so only the last row stands out. The whole runs, of 66 s, had 2,900 to 11,600 misses.

| | Cores of six | Slowest 10%, ms |
|---|---|---|
| As built | 5.58; 5.25; 4.88 | 82; 116; 51 |
| Second turns go to the pool | 5.56; 5.42; 5.41 | 103; 108; 154 |
| Chance passes for ticks | 5.62; 5.40; 5.14 | 95; 108; 145 |
| Jobs and replays at a niceness of 10 | 5.56; 5.52; 5.30 | 89; 107; 116 |
| The replicator at one of −10 | 5.42; 5.74; 5.34 | 93; 134; 114 |
| Replies leave between worlds' turns, every 0.4 ms | 5.79; 5.66; 5.33 | 123; 143; 164 |
| The longest pass is 2.25 ms | 5.75; 5.69; 5.41 | 88; 73; 66 |
| It is 6.75 ms | 5.30; 5.10; 4.86 | 80; 64; 65 |

The last saves about 6% against the mean. But six half passes would then be the whole 20 ms that batching may add to a reply.

- **The program's code on huge pages.** It is 48 MB. Pairs side by side said −10, −5, −18 and +8%. Switched each second within a run, it was 0.2 ± 0.6% and 0.1 ± 1.0%.
- **A dense heap,** with huge pages but no filling ahead, which gives back only whole ones. It took 2.6 to 3.4 GB where the lean one took 1.9. A form that gave back small pages took two fifths more memory, and −15, +8, −7 and −8% of the time in pairs.
  [The patch](full-slices/dense-heap.patch) has both, and turns them on only while the node has memory to spare.

`Dated` costs nothing. The loop that copies changes made the same two stores before. In four pairs side by side, c0cd0439f took 1.05, 0.95, 0.90 and 0.96 times as long as 2f4e801e.

## Wrong guesses

- That two clusters which share their cores have the same noise. They differ by a tenth, and we built huge pages for code on three such pairs. Only a switch within one run could tell 1%.
- That a reply waited for something on its shard, such as writes or other worlds' turns. It waited for rests, and putting it between the turns made it later.
- That telling ticks from chance would cut the night's packets. The pressure went at the same time, and the wait fell with it.

## What stands in the way

1. **An action still takes about 290 µs on a full node,** and part of that is from spacing writes. It needs 265 without. Nothing in the profile is large, since each part waits for memory.
2. **Writes are at the floor that 40 ms allows.** Fewer would take a lower `updates_per_s`, which is the game's to declare.
3. **A full node's three shards share two cores** with its log, replays and jobs. Gateways waited for a core for over two fifths as long as they ran, and the replicator for as long as it ran.
4. **The cliff.** One late moment scatters a small world, and keeps its replicas off standby for a minute. So a node must stay well short of full.
