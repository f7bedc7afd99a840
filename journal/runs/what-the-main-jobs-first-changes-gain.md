# What the main job's first changes gain

[The express path](../decisions/express-path.md), [fewer entries](../decisions/fewer-entries.md), [the write rate](../decisions/write-rate.md), [compression](../decisions/compression.md),
new time-outs and [quicker repair](../decisions/quick-repair.md) had each been measured alone. This compares 87592ab2 (*old*) with cafafea0 (*new*), which has them all. It cannot say which change caused what.

- **A node's loss no longer misses calls.** The old build missed some in every run of `fleet`.
- **A fleet takes about a seventh less processor time,** but a core holds no more of the sizes tried: 800 players, and not 1,000.
- **Worse:** a repair takes 49 s where it took 42, a slice with room to spare answers later, and the busy world takes 2 to 3% more cores.
- **Perhaps worse:** the p99 of `fleet`'s worst world, and its memory.

## The method

One 32-core EPYC virtual machine ran nothing else, with flushes of 2 ms and no TLS. Old and new alternated for three rounds, with fresh seeds.
Neither build had LTO or the profile, so a release is quicker. Both had the old build's modules and the new build's harness. [The script](what-the-main-jobs-first-changes-gain.sh) is one round:

    CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --locked --release --bin reprise --bin reprise-bench
    reprise build examples/lanternfall --out modules/lanternfall.wasm     # and the same for the bank
    what-the-main-jobs-first-changes-gain.sh OLD-OR-NEW/reprise NEW/reprise-bench modules

Each cell has the rounds in order. A figure in brackets is a latency or a miss of a run in which the host stole over 0.5%, and counts neither way.
**None of the 34 runs that ended had a wrong answer.** Two were cut off by the script after 105 s, while they checked their worlds, so their answers are unknown.

## `fleet-capacity`

Three fixed sizes ran side by side for 20 s, each on three nodes of two cores, with four to six more for its players. There was no search, so each limit is known only to within 200.

| Players a core | | Stolen, % | µs an action | Reply p50, ms | Reply p99 | Watchers' p99 | Misses | GB |
|---|---|---|---|---|---|---|---|---|
| 600 | Old | 2.9; 0.8; 0.03 | 673; 657; 613 | (19); (15); 13 | (61); (35); 25 | (114); (60); 51 | 0; 0; 0 | 7.1; 7.1; 8.1 |
| | New | 0.8; 13; 0.04 | 531; 538; 533 | (21); (43); 20 | (40); (282); 39 | (65); (380); 64 | 0; 0; 0 | 7.5; 8.2; 6.5 |
| 800 | Old | 2.2; 0.7; 0.03 | 561; 550; 558 | (28); (19); 20 | (108); (49); 47 | (248); (144); 94 | 0; 0; 0 | 8.8; 8.8; 8.4 |
| | New | 0.55; 19; 0.03 | 510; 486; 483 | (28); (136); 25 | (56); (1,357); 49 | (90); (1,081); 77 | 0; (1,665); 0 | 8.4; 8.6; 8.5 |
| 1,000 | Old | Cut off; 0.4; 0.03 | –; 467; 453 | –; 29; 26 | –; 115; 105 | –; 333; 222 | –; 0; 0 | –; 10.2; 10.3 |
| | New | 0.2; cut off; 0.02 | 459; –; 438 | 37; –; 29 | 77; –; 56 | 211; –; 96 | 0; –; 0 | 10.4; –; 10.3 |

Only the third round was quiet at every size. In it both builds hold 800, by a hair, and neither holds 1,000, where the new one's tails are half as long.
The gain in processor time is 19% at 600, 13% at 800 and 3% at 1,000. Our guess is that a full node of the old build was already forced to batch as much as the new one chooses to.
If so, waiting longer has little left to give, and only cheaper work will raise the limit. At 1,000 the new nodes use 5.3 to 5.5 of their six cores.

## `fleet`

It had its full size, with `--no-idle-cost --seconds 15`. So the measuring began half a minute sooner after the worlds were made than it usually does.

| | Old | New |
|---|---|---|
| Stolen over the whole run, % | 0.36; 7.5; 0.08 | 1.6; 4.5; 0.75 |
| Cores | 21.2; 21.0; 20.6 | **18.1; 18.1; 18.6** |
| GB | 14.5; 15.1; 14.3 | 15.2; 14.6; 16.8 |
| Memory over rows | 3.6; 3.8; 3.5 | 3.6; 3.6; 3.8 |
| The worst world's reply p99, ms | 499; (803); 128 | (274); (380); (296) |
| Everyone's reply p99 | 408; (571); 85 | (103); (220); (89) |
| Watchers' p99 | 471; (799); 125 | (171); (357); (134) |
| The generator's lag, p99 | 28; 37; 9 | 9; 15; 7 |
| Misses when calm | 0; 0; 0 | 0; 0; 0 |
| Bytes to a player in a second | 6,342; 5,744; 6,671 | 2,652; 2,500; 2,696 |
| Packets | 32; 23; 36 | 28; 26; 29 |
| **Misses, from a node's loss to the repair's end** | 944; (156,960); 99 | **0; 0; 0** |
| The gap, ms | A miss in each | (664); (1,190); (787) |
| Reply p99 meanwhile | 978; (a miss); 425 | (112); (190); (116) |
| The repair, s, with 30 of grace | 42; 60; 42 | 49; 52; 49 |
| The most moves of a world | 1; 1; 1 | 1; 1; 1 |

The fear was that a quicker repair would miss more calls ([F3](../bugs/fleet/F3-misses-during-a-repair.md)). It missed none, although more time was stolen from it than from the old build's two quiet runs.
But at this size it is not quicker: after the grace it takes 19 s, where it took 12. We suppose that is the price of replaying in slices.

**The new build has no quiet run,** and the old one's two differ fourfold, so the calm latencies settle nothing. One thing wants a look: the worst world's p99 is 1.7 to 3.3 times everyone's in the new build, and 1.2 to 1.5 times in the old.
Both are far above the 46 to 67 ms of f116f0ee's release build, which was not run here.

## One world

`busy-world` had 10,000 players and 1 GB, for 12 s, with no cpusets. `transfer` had 2,560 in flight, for 7 s. Neither had a miss.

| | Old | New |
|---|---|---|
| **`busy-world`:** stolen, % | 0.17; 0.15; 0.67 | 0.40; 0.16; 0.08 |
| Cores | 16.8; 16.5; 16.9 | 17.2; 17.2; 17.2 |
| The world's thread, µs an action | 9.6; 9.8; 9.9 | 9.6; 9.3; 9.7 |
| Reply p50, ms | 5.8; 5.8; (6.0) | 6.0; 6.0; 5.9 |
| Reply p99 | 9.9; 12.7; (11.1) | 11.2; 13.0; 11.3 |
| Reply p99.9 | 13; 26; (21) | 15; 19; 18 |
| Watchers' p99 | 47; 47; (47) | 48; 49; 48 |
| The longest stall | 7; 24; (13) | 7; 6; 14 |
| The generator's lag, p99 | 1.5; 1.9; 1.7 | 2.2; 2.8; 2.3 |
| Bytes to a player in a second, in 27 packets | 9,798; 9,780; 9,827 | **3,447; 3,431; 3,438** |
| **`transfer`:** stolen, % | 0.01 at most | 0.01 at most |
| A second | 432,000; 439,000; 453,000 | 434,000; 436,000; 437,000 |
| p99, ms | 11.5; 10.4; 9.6 | 10.2; 9.9; 10.2 |
| Cores | 8.2; 8.2; 8.2 | 8.2; 8.3; 8.2 |

`transfer` is unchanged. Compression is the likely cause of the busy world's 0.4 of a core. Its p99 is within the old range, and includes 0.6 ms more of the generator's lag, which now decompresses.

## Against the targets

| | Target | Now | |
|---|---|---|---|
| `fleet-capacity`: players for each core | 1,900, and first 1,300 | 800 | **Missed** |
| `fleet`: cores; GB; the worst world's p99 | 9; 8; 25 ms | 18; 15 to 17; (274 to 380) | **All missed** |
| `fleet`: misses at a node's loss | None | None | Met |
| `fleet`: the gap | 500 ms | (664 to 1,190) | **Missed,** with no quiet run |
| Bytes in `busy-world`, with TLS | 5,000 | [4,100](../decisions/compression.md#what-it-gains-and-costs), not run again here | Met |
| Packets in `small-world` | 35 | [33.5](../decisions/write-rate.md#what-it-gains-by-itself), likewise | Met |

Not run here: `fleet-capacity` with TLS or with six cores a node, the cost of a resume, `launch-night`, the losses of zones, an empty or a new machine, matches, rollouts, `squeeze`, `surge`, `far-players` and `failover`.
