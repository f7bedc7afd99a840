# Two suspected faults: TypeScript in a squeeze, and slower failovers

Both were run on twelve cores of a machine whose load was 70 to 260. **Each row is one run,** and most had stolen time, so they show only large effects.

## The TypeScript client does not collapse at 60%

[One earlier run](../decisions/strained-nodes.md#what-it-gains) answered 39% of its calls at 60% of the packets, where Rust's answered all. That run had 1,000 players and Rust's had 1,500.
`squeeze --only world --seconds 10` was run again with equal numbers. Nothing that acts in a squeeze had changed in the clients.

| Players | Client | The cap, in packets a second | Answered | Within 1 s | p99, ms | Stolen |
|---|---|---|---|---|---|---|
| 1,500 | TypeScript | 5,300 (60%) | 100% | 100% | 475 | 2% |
| 1,500 | Rust | 4,190 (60%) | 100% | 90% | 1,417 | 7% |
| 1,000 | TypeScript | 3,350 (60%) | 100% | 100% | 754 | 6% |
| 1,000 | Rust | 3,310 (60%) | 100% | 96% | 1,239 | 8% |
| 1,000 | TypeScript | 2,790 (50%) | 100% | 45% | 3,353 | 6% |
| 1,000 | Rust | 2,760 (50%) | 100% | 90% | 1,320 | 8% |

The earlier run had measured a low need, and its cap of 2,850 was what 50% is here. That is 8.5 packets a second for each player, which is the known cliff.
At that cliff TypeScript did worse than Rust, and opened up to 95 sockets a second against 11. One pair cannot tell that from chance, and no cause was found, so nothing was changed. C# was not run.

## Failovers against f116f0ee

On 32 cores, 94ea0e5d's `failover` was slower in three runs of three: a killed replica's players waited 417 to 601 ms against 273 to 402, and views were current after 1.65 s against 1.2. **Neither is mended.**

**The views' figure is probably no freeze.** It counts until a player's last forced move. A copy whose disk has stalled now waits 500 ms before its notice of a second begins, and serves its players meanwhile. That would give 1.65 s in every run, as was seen.
This is from the code: a run with 200 players was too small to show it.

`failover --players 2000 --gb 0.02 --repeats 1`, with the same new clients for both, gave these longest waits in ms. Each is leaving, connecting, resuming the view, and answering.

| Fault | Nodes of f116f0ee | Of 94ea0e5d, with 1.3% stolen |
|---|---|---|
| The primary is killed | 141 + 71 + 52 + 0 | 85 + 125 + 38 + 0 |
| Paused | 290 + 44 + 61 + 0 | 299 + 59 + 0 + 70 |
| Isolated | 250 + 120 + 124 + 0 | 439 + 176 + 0 + 49 |
| A replica is killed | 95 + 110 + 91 + 0 | 161 + 246 + 0 + 53 |
| Paused | 257 + 30 + 65 + 0 | 293 + 174 + 0 + 106 |
| Isolated | 298 + 171 + 56 + 0 | 339 + 126 + 0 + 45 |

The shape has changed. The welcome comes later and with the view, and the calls then take 45 to 106 ms more, where they used to be answered by the time that the view was back. Two suspects remain untested.

- **The view is asked for behind the hello.** In a crowd, the first players' resumes may then delay the last ones' welcomes, and calls are sent only after a welcome. Asking early only on a first connection would show it.
- **A client that has had a false alarm waits before it leaves a node that says `CutOff`,** for 120 ms or more. An older node closed its socket. That would fit the isolated primary's later leaving.

Runs with each switched off were prepared. The first ones collapsed, old and new alike, since other work had taken the cores, and the rest were not made. [A later trace](../decisions/crowded-failovers.md) found other causes.
