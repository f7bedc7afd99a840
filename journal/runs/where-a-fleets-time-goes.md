# Where a fleet's time goes

This is the first account of `fleet-capacity`. [Fewer entries](../decisions/fewer-entries.md) has what was then changed.

## The figure

Three slices ran side by side on a 32-core EPYC virtual machine, each on three nodes of two cores, with flushes of 2 ms. The build had no LTO or profile.
It was 87592ab2 with the later changes compiled in and switched off. There was one run of each size, of 18 s. No run that ended had a wrong answer.

| Players for each core | µs an action | Reply p50; p99, ms | Watchers' p99 | Verdict |
|---|---|---|---|---|
| 800 | 562, and 536 to 541 in three later runs | 25; 64 | 147 | No miss, but too slow. The host stole 2%, so that counts neither way |
| 1,100 and 1,400 | | | | They had not ended after 125 s |

So that build holds **800 players a core at the most** here, where an earlier study of f116f0ee found 930 on a Xeon with a release build. No search was run to its end.

## The limit

The target of 1,900 players a core allows 263 µs an action with every core full. The study's estimate of the floor is 200, of which 85 is ten writes to watchers.
At 540 µs a core is full at 925 players. Its gateway's shard was awake for 85 to 92% of the time at 800, so the nodes were computing, and not waiting for disks or for each other.

## The account

Unwound stacks of 14,200 samples, at 600 players a core on a machine that was also compiling. Ticks and checks were already riding with calls, and passes were of 4.5 ms.

| | Share | It grows with |
|---|--:|---|
| `send`, to players and peers. On loopback that includes delivering the packet | 16% | Writes to watchers |
| The replicator's turns and messages, with Raft | 20% | Entries |
| View actors. Of this, 4.4 is matching, 3.3 changes of view, and 2.4 history | 14% | Changes, on three copies |
| Executors. Of this, 5.8 is inputs and 2.3 reports | 11% | Actions and timers, on three copies |
| Gateways, without their sends | 9% | Calls and watchers |
| The log. Of this, 2.8 is `fdatasync` | 7% | Flushes |
| Audits | 5% | Rows |
| Waking and scheduling threads, the allocator's upkeep, and stacks that could not be unwound | 18% | Hand-overs |

A flat profile at 1,100 players a core has no large item. Its first are `memmove` (3.7%), the kernel's unlocking (3.7%), `malloc` (2.3%) and a tree's search (1.7%). The kernel has three tenths of the time that is not idle.
The slice writes 13 rows for each action over its three copies, and the reducers' own code is 0.6%.

## Who is last

A node of two cores had one gateway, whose shard was full while the replicator's was under half. A full shard sent its worlds to the pools, where four more threads then shared the two cores.
The slowest replies are those that wait for a core at each of those hand-overs.

## What stands in the way

- Sends. Only fewer writes to each watcher make them cheaper.
- The replicator still gives a copy 4.2 short turns and 0.46 reviews for each action. Two of those turns move inputs, and most reports of an executor change nothing that they look at.
- A replica with no players still runs view actors, to keep a history for those who might resume there.
- Memory. The nodes had 8.8 GB at 4,800 players, for about 2.9 GB of rows. Nothing was done about that.

## Why revision 8's replicator seemed 11% dearer

[That comparison](what-revision-8-costs.md) was of release builds, whose profile was staler for the later one. Without any profile, `busy-world --players 1500` gave 91 and 108 µs an action for f116f0ee, and 114 and 96 for 87592ab2, alternately on a busy machine.
That cannot tell a tenth. Flat profiles of the two replicators, of about 8,000 samples each, differ by no more than chance in any module of the node, but for two: fleet control now has 0.6%, since it runs at every poll, and peers' messages 0.7% more.
So new work explains about one point of the eleven. The split of `Host` renamed or changed nearly every function on that path, and such a function is compiled without the profile. That is the likely cause of the rest, and is unproven until the comparison is made again with a fresh one.
