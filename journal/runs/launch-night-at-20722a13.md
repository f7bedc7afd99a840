# Six launch nights at half load

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

What does half load cost and suffer at 20722a13, and do two sets of changes help? One shortens a reboot (0082cd89). The other shares out bursts of arrivals, holds the hellos of a returning crowd, and has clients ping sooner (0a7ab8ee).

**No run gave a wrong answer, or lost or doubled an action.** At 20722a13, calm takes 14.4 to 15.7 cores, with a reply p99 of 26 to 30 ms. The reboot keeps players waiting for 3.7 to 4.4 s, and the p99 in the faults is 1.4 to 2.6 s. **The targets of 2 s and 50 ms are missed.**

**The changes showed no gain, and may do harm.** In the runs that count, their waits overlap those without them. They had 980 and 13 misses against none, and all but one were calls refused as overloaded.

## Method

- One machine with 32 cores (AMD EPYC) and 128 GiB ran nothing else, though its host had other tenants. Six nodes in three zones had four cores each, and flushes took 2 ms or more.
- "Before" is 20722a13. "After" is 1eb6aed9, which merges both sets into it. They ran in turn with no warm-up run, each with its own client, and with one build of the module.
- Each night had 5,859 players, 1,000 lasting worlds, 450 matches and 527 crossings.
- For lack of time, the builds had no LTO, and a night lasted 75 s instead of 300. The zone was lost at 37.5 s, another node rebooted at 47.5 s, and the zone returned at 56.25 s.
- A fault's longest wait is that of the calls due from 37.5 to 45 s, from 45 to 55 s, and from 55 s on. The report has steps of 2.5 s, and the step before the reboot holds the calls that it caught in flight.
- A run with over 0.5% of its time stolen is shown, but its latency counts neither way. None was repeated.

```sh
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=0 ./x build --bin reprise-bench
target/release/reprise build examples/lanternfall-regions --out game.wasm
target/release/reprise-bench launch-night --load 0.5 --json --seconds 75 --seed 4101 --module game.wasm
```

## The runs

| | Before | Before | Before | After | After | After |
|---|---|---|---|---|---|---|
| Order | 1 | 3 | 5 | 2 | 4 | 6 |
| Seed | 4101 | 4102 | 4103 | 4101 | 4102 | 4103 |
| Stolen, % | 2.72 | 0.03 | 0.05 | 0.03 | 0.06 | 1.42 |
| **Counts** | **no** | yes | yes | yes | yes | **no** |
| Wrong, lost or duplicated | 0 | 0 | 0 | 0 | 0 | 0 |
| Misses | 30,083 | 0 | 0 | 980 | 13 | 8,413 |
| Calls refused as overloaded | 474 | 0 | 0 | 979 | 13 | 6,318 |
| Crossings missed | 0 | 0 | 0 | 1 | 0 | 0 |
| **When calm** | | | | | | |
| Actions a second | 35,341 | 35,429 | 35,375 | 35,379 | 35,426 | 35,405 |
| Server cores | 15.83 | 14.43 | 15.65 | 14.31 | 15.31 | 15.99 |
| At a quarter of the pace | 11.78 | 10.23 | 10.94 | 9.47 | 10.62 | 11.31 |
| Generator cores | 6.77 | 6.00 | 6.46 | 6.09 | 6.36 | 6.59 |
| Server memory, GB | 14.34 | 14.35 | 14.39 | 14.34 | 14.42 | 14.31 |
| Reply p50, ms | 19.7 | 13.9 | 15.0 | 14.2 | 14.9 | 17.2 |
| Reply p99, ms | 51.8 | 26.3 | 30.2 | 30.6 | 29.2 | 42.5 |
| Worst world's reply p99, ms | 63.4 | 31.0 | 41.4 | 37.9 | 36.2 | 54.6 |
| Watcher p99, ms | 65.7 | 40.2 | 43.5 | 44.2 | 42.7 | 58.0 |
| Match entry p99, ms | 519 | 450 | 266 | 432 | 482 | 473 |
| Crossing p99, ms | 216 | 113 | 126 | 118 | 121 | 171 |
| **The rollout** | | | | | | |
| Length, s | 21.2 | 12.6 | 16.1 | 13.6 | 14.7 | 28.2 |
| Reply p99, ms | 110 | 70 | 80 | 72 | 69 | 137 |
| **The faults** | | | | | | |
| Longest wait, zone lost, ms | 1,931 | 890 | 1,648 | 1,782 | 1,273 | 1,460 |
| Longest wait, reboot, ms | 8,636 | 3,714 | 4,397 | 4,336 | 4,047 | 6,708 |
| Longest wait, zone returns, ms | 2,221 | 797 | 2,118 | 639 | 1,696 | 3,872 |
| Reply p99, ms | over 1% missed | 1,449 | 2,570 | 2,429 | 1,794 | 4,211 |
| Match entry p99, ms | 5,214 | 3,246 | 4,108 | 3,486 | 3,275 | 4,764 |
| Crossing p99, ms | 8,012 | 2,507 | 3,873 | 4,751 | 2,476 | 4,915 |
| **Times that a player left a node** | | | | | | |
| Because it went silent | 3,933 | 1,282 | 1,645 | 2,041 | 2,328 | 3,604 |
| For one with more room | 13,625 | 9,396 | 11,403 | 11,309 | 12,759 | 11,755 |

No match was missed, and no world moved.

## What they do and do not show

- Only two runs of each build count, and the two sets were not measured apart. A gain from one could hide a loss from the other.
- With the changes, players left a silent node about half again as often. The earlier ping may be why, and the held hellos may explain the refusals. Neither guess was tested.
- Two zones have 16 cores, and calm takes nearly all of that. The two runs with 1.4% and 2.7% stolen waited 6.7 and 8.6 s and missed thousands of calls, one with each build.
- An earlier night of 56 s with the reboot's changes alone, on a busy machine, had a wait of 12.3 s. That did not recur, but its timetable differed.
- These nights were too short for repairs to begin, so they say nothing of those. In every run the rollout was still going when the zone was lost, by 1 to 5 s in those that count.
