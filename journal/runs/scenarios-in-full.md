# The benchmarks in full

How each scenario is played and each figure is taken, as of efa92482.

## The rules

- **The standard set-up** is three nodes on one 32-core machine. Every flush is real, and
  `bench/harness/slow_flush.c` makes it last at least 2 ms. So the floor for p99 is about 4 ms: wait out
  one flush, then your own.
- **Open loop.** Time runs from when an action was due, so the load generator's own lag counts against
  the server, and is reported. A refusal, or no answer in 5 s, is a *miss*, and counts as 1,000 s. A game
  rule saying no is an answer.
- **Through the front door.** The module is published, and each player has a WebSocket and the real
  client's core. The server knows nothing about any benchmark.
- **Stolen time.** `stolen_percent` is the share of the processors' time that a virtual machine's host gave to
  others, on whichever of the generator's machines it was most. A run with over 0.5% is shown with `counts`
  false, and is picked as the worst of `--runs` only if none counts or it had wrong answers. A scenario with several
  stretches, such as `failover`, gives this machine's over the whole run. Nodes at a `--url` are not asked for theirs.

## The load generator

The players are shared among processes, one for each 5,000 (`--processes`), since each player takes an open
file. The process that runs the scenario plays the first share. The others set their clocks by its clock, and
send it their notes at the end, so that every answer is checked in one place. `clock_error_ms` bounds how far
the clocks were apart by then. Players trade only with those of their own process, so a large world has a
market for each 5,000, as it has a town.

Every player reads every frame, and parses every operation in it. In `busy-world`, `small-world` and `capacity`
only one player in 16, drawn at random, keeps the whole view and has it checked (`--check-one-in`); the rest
keep only their own rows. A busy thread of such players naps for 0.1 ms between looks at its sockets, which adds
to the times measured. Otherwise each of a node's writes would pay for waking it, as none does for a player on
another machine.

To drive a cluster on separate machines, start `./x bench generator --listen HOST:PORT` on each machine that
should play, and name them on one more:

    ./x bench capacity --players 20000 --url A,B,C,D,E --token T --generators G1:7000,G2:7000

A generator obeys anyone who can reach it, so keep it on a private network. Every node at `--url` must get a copy of the
new world, so start those that are to hold read copies with `--every-world`. The copies' hashes are all compared at the end.

## `busy-world`

Lanternfall with 1 GB of state and 5,000 players, each acting at random 6 times a second, for 60 s after
a 10 s warm-up. Each run prints how it met this definition.

| Part | Definition | How the players meet it |
|---|---|---|
| Mix | 70% move, 12% gather, 8% craft, 8% trade, 2% chat | Drawn afresh for each action |
| Work | At least 5 rows read and 2 written per action | Counted by a node, in [its metrics](../../docs/operate/monitoring.md). An older node leaves the figures empty |
| Contention | Veins and offers by Zipf 1.1; at least 5% of gathers lose the race for the last ore | Among the chunk's four veins, and the market's 256 newest offers. A player swings without looking, and loses if the vein is empty |
| Views | The 3×3 chunks around the player, and their own rows | 49 live queries, nine of them joins |
| Fan-out | A mean of at least 50 watchers; 300 in the busiest place | 4.4 homes to a chunk, and a town of 300 for each 5,000 players. From 500 to 5,000 the town is smaller, and homes are closer |
| Churn | A view change every 5 s; 0.2% leave and join each second | Strolls between home and a chunk next to it. A new guest takes each leaver's seat |
| Timers | About 20% of row writes | Counted likewise |

*Reply* time ends when the caller has the outcome. *Watcher* time ends when another player whose view
holds the action's chunk has decoded an update that covers its position; one player in four is timed.
A watcher whose view has not covered an action after 5 s is a miss, and so is one, timed or not, who leaves a second
or more after it without having seen it. The *longest stall* is the longest gap between two replies from one node, on
the node where that was worst. Around a fault or an upgrade, when a node may have no players, its gap counts
only while a call that it went on to answer was waiting, or while no other node replied either.

`thread_us_per_action` is the time for which the world's thread had work, on the worst node, over the actions answered.
It comes from the node's metrics, so spinning does not count. For a node that is too old to say, and never spins, it is
the processor time of its executor threads.

Afterwards a plain model replays every action in the order of the log, and must give every reply. About
every 20 s each player's whole cache is copied, or that much more often if only some keep it, and must equal the model at that position, down to the
number of chats heard. Once everyone has left, the ledger, every purse, every vein and every item must
match, and so must the three copies' hashes. `bench/src/lanternfall/model/mod.rs` says what the model
cannot know about timers. A player who was without a node for 5 s may have been taken off the map, and
is replaced by a newcomer.

With `--upgrade`, a quarter of the way through it publishes `tests/modules/lanternfall-2`. That adds a
column and an index to `player`, which has 500,000 rows to the gigabyte, and a column to `avatar`, which
everyone watches. The figures that start with `upgrade_` cover the time from the publish until a second
after the switch. The players stay as they were built, for the first schema.

## `small-world`

The busy world with 500 players.

## `capacity`

The busy world with 2,500 players, then 5,000, and so on (`--step`, `--from`), each size on a new cluster and a map
that keeps the fan-out the same. A size *holds* if

- reply p99 ≤ 10 ms, reply p99.9 ≤ 50 ms, watcher p99 ≤ 50 ms and no stall passes 100 ms;
- there is no miss and no wrong answer; and
- 98% of six actions a second for each player were answered, with a mean of at least 50 watchers and, from 5,000
  players, 300 in the busiest place.

The search ends at the first size that does not, or with `--until-collapse` goes on, to show the rest of the curve.
A size whose run does not count, for stolen time, is tried up to three times. `--players` tries one size once:
`--players 15000 --gb 0.2 --seconds 10` takes about 40 s.

The figures are those of the largest size that held. If none did, `players` is 0 and they are the
smallest size's. `sizes` has a row for each size tried, which gives latency against load.

A size has *collapsed* when its players cannot all enter, or under 80% of their actions are answered for
3 s. It is abandoned at once, so its answers go unchecked. `stopped_by` says why the search ended.

## `crowd`

The busy world with a town of 1,000 in place of 300, or a fifth of `--players`. `crowd_watcher_p99_ms` is
for the actions of those who live there, and `others_reply_p99_ms` for everyone else's, the town's
neighbours included.

## `runaway`

The busy world on `tests/modules/blight`, which is Lanternfall with reducers added that loop. After 15 s
of calm come three stretches of 15 s: one guest makes a looping call each second; every gather loops, until
the owner changes a row; and 300 guests each make one call a second that loops for 10 ms.

`others_reply_p99_ms` is the worst stretch's, without the gathers while they loop. `stop_ms` is the median
reply time of the lone looping call, less that of the other actions, which have the same flushes to wait
for.

## `hostile`

The busy world on `tests/modules/siege`, which is Lanternfall with guilds and a few reducers added, and a second world
of 50 players on the same nodes. After a stretch of calm, each attack has 10 s, and 2 s more for its aftermath. Each comes
from a loopback address of its own. `--attacks floats,bytes` makes only some.

| Attack | Who does what |
|---|---|
| `join` | A guest changes, 100 times a second, a row that 100 honest live joins reach |
| `names` | 100 guests of one address each send `enter` a name of 524,000 bytes every second |
| `floats` | A guest calls, 500 times a second, a reducer that multiplies subnormal floats. Only some processors are slow at that |
| `self_join` | 16 guests each ask every second for a self-join of four million rows |
| `bytes` | A guest sends 175 failing calls of 300 kB a second |
| `bodies` | A guest opens 33 sockets on each node that declare a large body and send none, while an issued token tries to publish |
| `outlaw` | A player whose sessions the game has ended, and whom `connect` turns away, stays connected, and calls and reads over HTTP |
| `escapes` | A player has the module log an escape sequence and a line break |
| `quota` | A tenant deletes a world and publishes it again, first under its grant's quota and then under one that was set for its name |
| `compile` | A tenant asks for the plans of two modules that are small to send and costly to compile |
| `squat` | Eight times, a tenant publishes with a ceiling of 10 s, starts a loop and deletes the world |

Each attack has five figures, and those without a prefix are the worst or the sum of all. `honest_refused` counts honest
actions that were refused or took over 5 s, watchers of the join that were closed, and refused publishes. `breaches` counts what
`outlaw`, `escapes` and `quota` got away with. Memory is set against what the nodes held before the first attack.

## `overload`

The busy world's players act 30% faster every 2 s, until under 90% of their actions are answered in
three steps running. The most answers in any step are what the world can take. After a rest they act at twice that for 20 s, while
250 more clients (5%) hold views and do not read. Nobody backs off when refused.

`goodput_ratio` is answers over that peak. Faster players tire and are denied more, which is cheaper, so
`commit_ratio` counts only what committed. `recovery_s` ends with the first whole second that has no miss
and a p99 within twice the steady one, and 100 ms. Memory is set against the steady state before the search. If
`generator_lag_p99_ms` is long, the players were the limit and the run proves little.

## `rush`

The busy world, with five times its load for 300 ms once in every 10 s. Half-way through, no node's disk flushes for 2 s.
`--pause` adds one more disturbance at the end: a replica's process is stopped for a second.

| Figure | Target | |
|---|---|---|
| `refused` | 0 | Actions that were refused, during the disturbances and after them |
| `recovery_s` | 1 | From the end of a disturbance until two quarters of a second in a row have no miss, and a p99 within twice the steady one. It is the worst disturbance's |
| `fullest_node_share` | 0.45 | The largest part of the players that any node has, nine seconds after a disturbance began |

## `failover`

The busy world, while each fault below is dealt five times to the primary and then five times to a
replica (`--repeats`, `--faults`). A fault lasts 3 s; the next comes a second after the node has caught
up. Players come back only gradually, so the replica chosen is the one that was spared longest.

| Fault | What is done |
|---|---|
| `kill`, `pause`, `terminate` | SIGKILL, SIGSTOP, SIGTERM |
| `cut` | nftables drops every packet to and from the node, its clients' included. No socket is closed |
| `one-way` | The same, for what it sends |
| `isolate` | The same, between it and its peers |
| `stall` | None of its flushes starts |
| `hand-over` | `reprise failover` |

Cuts need `nft` and the right to use it. Without them a pause stands for `cut`, since it looks the same
to everyone else, the two partial cuts are left out, and the report's first line says so.

| Figure | |
|---|---|
| `worst_gap_ms` | The longest that any player waited for an outcome, from when the action was due, those on the faulty node included |
| `views_current_p99_ms` | From a fault until a view has been restored for the last time, and shows an action that fell due after it. A move by invitation is not counted. It is the p99 of the worst fault |
| `lost`, `duplicated` | The world's counts of entrances, crafts and each vein's gathers, against the replies. The model checks every other action too, under `wrong_answers` |
| `hand_over_ms` | The longest stall around a `hand-over` or a `terminate` |

`busy-world --seconds 1800` is the soak: its `elections` should be 0.

## `large-world`

The busy world over 20 GB of rows in each copy (`--gb`), which needs about 75 GB of memory and 25 GB of
disk. The rows are 200 bytes each, and a timer writes 1,200 of them a second at random. It has three
stages:

1. Play, until each copy has begun and finished two snapshots. The latencies are of this stage.
2. A replica is killed and wiped while play goes on. `rebuild_s` lasts from its start until it is
   current and serving.
3. The players leave. Every node is killed, loses its mark and has its files dropped from the page
   cache. `cold_start_s` lasts until all three serve. Only then are the final totals checked.

`replay_per_s` is taken from that cold start, by watching the position of the copy with the oldest
snapshot. It counts players' actions only, though the copy replays the timers between them too.
`peak_memory_ratio` is the most that any node held in any stage, over the least that any held in the
first. Memory and disk are sampled every 50 ms.

## `fleet`

400 worlds on 12 nodes (`--worlds`, `--nodes`). World k is the busy world with 1,000/k players (`--players`) and
200 kB of state for each; the last quarter have a map and no players (`--inhabited`). Every player is given all the nodes' URLs.

1. The worlds that will have players are published. The nodes are measured, the idle worlds are made, and the nodes are
   measured again. The difference gives `idle_mb_per_copy` and `idle_core_percent_per_copy`.
2. Everyone plays. `worst_world_reply_p99_ms` is of this stage.
3. The node that is the first world's primary is killed for good, while play goes on. `node_loss_gap_ms` is the longest that any player
   waited from then on, or that an idle world of that node took to answer a query. `repair_s` lasts until every world has three voters
   elsewhere, and so includes the grace period.
4. Every world is checked, as the busy world is. Worlds go on moving meanwhile, so its copies are compared wherever they are by then.

With `--url` the first world has 5,000 players. After stage 2 the benchmark waits
(`--await-loss`) for someone to take any node away. It takes half a second to notice one that falls silent, which `idle_gap_ms` includes.
A node that only pauses for that long is mistaken for the lost one, and the run then fails waiting for its repair.
Several machines can share out the worlds: give each `--number I --of N`, and the same `--start`, in seconds since 1970, by when
all must have loaded theirs. Their measuring begins 25 s after that, and the idle costs are left out.

## `transfer`

SpacetimeDB's published workload, on `examples/bank`: 100,000 accounts, both ends drawn by Zipf 1.5, and
64 connections with 40 calls each in flight, in a closed loop. Every transfer must commit, in its
connection's order and at a position of its own, and every balance must be what they add up to.

That is measured for 30 s. Then 10, 80, 160 and 640 calls on each connection are tried for 5 s each, and
`best_per_s` is the most that committed at any depth at which nothing was refused.
`--in-flight N` tries only that many, over all the connections.

### The peers

Next, each of three Debian packages takes the same transfers on three nodes, over loopback and on the same
slowed disk. A missing one is installed with `apt-get`, as root or by `sudo -n`, without starting its
service. Their files are in `/var/tmp` while they run. `--no-peers` and `--url` leave them out.

| Peer | A transfer is | Its reply waits for | Tuning |
|---|---|---|---|
| Redis | A Lua script, with one read and one write | The primary's disk only | No snapshots or log rewrites |
| Tarantool | A Lua function, over a hash index | The primary's disk only | No checkpoints; room for 16,384 calls at once |
| PostgreSQL | A prepared call of a PL/pgSQL function | Two disks of three, as ours does | No checkpoints; half-empty pages; locks taken in order |

Redis and Tarantool are tried at each of our depths. A PostgreSQL connection runs one call at a time, so it
is tried with 8, 64 and 256 connections. `loads` has a row for every try. `vs_best_peer` is our figure at
the published depth over the best of any peer at any depth, and is empty unless all three have a figure.

A peer has a figure only if every transfer committed, every balance ended right on all three of its nodes,
and a lone call took at least one flush. Each of its connections has a thread to itself, and
`generator_cores` shows how little they do. [journal/runs/peers.md](peers.md) has the tuning that
was tried.
