# Fleets on real machines

The figures are in [PERFORMANCE.md](../../docs/reference/performance.md#the-fleet). This is what went wrong on the way to them. Everything
here was run, on virtual machines whose speeds differ by up to two times, unless it says otherwise.

## The first full run never ended

It failed with `waited 60s for the copies to be level`, which might have been a copy that was stuck. But the benchmark read the
placements once, and then asked those three nodes for a minute. When the players leave every world's weight falls, and the fleet balances itself again: the
logs of a later run show copies being dropped for half a minute afterwards.

It did not fail again by chance, in three runs on twelve machines. Draining a node in the middle of the checks gave the same error
at once. So this cause is enough, though we have no logs to prove that it was the first run's. Since "Follow a world that moves while the fleet's benchmark
compares its copies", the same drain passes. All three voters must still show one position and one hash, and the error says what was last seen.

## Four gigabytes for 300 MB of rows

A node with 100 copies held over 4 GB. We blamed the allocator, which keeps pages for each of 86 threads, and the thread that
[fills them ahead](../decisions/page-faults.md). They cost something, but are not what made it grow. These are four nodes with 60 copies each and 675 players in all:

| One node, MB | Idle | Loaded | After 10 s of play |
|---|---|---|---|
| 4 cores | 438 | 831 | 1,285 |
| 32 cores, no huge pages and no filling | 192 | 496 | 943 |

Both grew alike. Sampling the page faults put 335 MB of those ten seconds in one place, the history that lets a client resume its
view. Each copy could keep 32 MB, which suits one busy world. In Lanternfall the weather rewrites 1,200 rows a second in any world that
has state, so even a world with one player filled it within a minute. (That is also 360,000 writes a second in the benchmark's fleet, several
times what its players make. We left the workload alone.)

A limit by the world's size alone would leave a small, crowded world with less history than a failover takes. A limit by age alone would
make a quiet world reload for no gain. So a copy keeps the last 3 to 6 s, and beyond that no more than its rows weigh, or 1 MB. A
world of 32 MB or more is as it was. Twelve nodes went from 51.6 GB to 30.5 and 31.0, with the same cores.

That is still 2.5 GB a node, and we have not accounted for it. A world that falls idle also keeps its last few seconds, since only a new entry trims them.

## The worst world

All the worlds together had a p99 of about 12 ms in each run, but the worst had 18, 131 and 177. Those were worlds of 3 to 11 players, where
one pause of 200 ms is over 1% of the actions. We expected moves or hand-overs. The logs of the third run show neither for its slowest worlds.

The network does pause. Pairs of idle nodes lost each other for up to half a second, and among 100 nodes that was logged several times a second.
But the third run logged no such loss while it measured, so this is a guess. Seven of its eight known slow worlds were played from one
machine, which we were also using to set up another fleet. Both bad runs came after the change to the history. Against that, a run
from before it, with 300/k players, had 307 ms, and there two links did drop.

With 2,000/k players the first generator could not let its 3,388 in. The second had a median of 129 ms and 922 misses, while the
last three had 10 ms and none. No answer was wrong in the five that finished. The nodes used 21 of their 96 cores, and their machines were half busy.

## From 12 to 100

The simulator's counts of pings were right to within 6%. Its elections were about right, and its repair at 100 nodes four or five times too
quick. Losing the steward cost no more than losing any node: 160 ms against 190 at 12 nodes, and 190 against 180 and 260 at 100. A loss made about two calls to the
directory for each copy, 200 and 258. The busiest node then sent 1,500 packets a second at 12 nodes and 6,400 at 100, over two seconds.

A directory voter's thread spent 3 to 4% of a core on 99 peers. Ten times that would be 30 to 40%, where [we had estimated](../decisions/placement.md#at-1000-machines)
60. That is extrapolated, and leaves out the network's own work, which here took another 20 to 25%.

Three things were new:

- **Making worlds shuffles the same few.** While 4,000 were made, in two minutes, the steward ordered 572 moves of 121 worlds, and 29 of those moves were of the first.
  Among worlds of equal weight, balancing always begins with the oldest. It did no harm, but it is waste, and it is not mended.
- **That may be where the extra peers come from.** Creating a world stops at 12 partners, and balancing at 24. The median node had 26 peers.
- **The benchmark takes a pause for a death.** It calls a node lost after half a second of silence, and then waits for a repair. At 100 nodes it was still
  waiting minutes after the real victim's worlds had been repaired. We made it forget a node that speaks again. That version starts a thread for each idle world of every
  node that it suspects, and ran out of 32 GB, so it was not kept. It did finish with one idle world, which is where the 363 ms comes from.

At 12 quiet nodes the benchmark said that an idle world took 1,223 ms to answer, though the logs show the lost node's worlds with primaries after 190. Its clock includes
550 ms of noticing. We do not know where the rest went. The other four runs that finished gave 608 to 657.
