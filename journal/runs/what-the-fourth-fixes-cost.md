# What the fourth fixes cost

This compares 495c5681 (before) with dae2a5ad (after), 626 commits later, in three short runs of each. So it includes the [first](what-the-first-fixes-cost.md), [second](what-the-second-fixes-cost.md) and [third](what-the-third-fixes-cost.md) fixes.

- **No run had a wrong answer or a miss,** and `failover` lost and duplicated nothing.
- **`busy-world` is as prompt, but took more processor time.** Median reply p99 went from 6.74 to 6.72 ms. The time of the world's thread for an action went from 10.95 to 11.34 µs (+3.6%), and was higher in every later run than in any earlier one.
- **A killed primary kept players waiting longer:** a median of 269 ms, against 211. The ranges overlap, and the same earlier commit gave 327 [another time](what-the-second-fixes-cost.md#failover).
- **A paused replica kept them waiting longer in every later run:** a median of 326 ms against 294, and 276 against 268 at the pause that stands for a cut.
- **`transfer` shows no clear cost:** a median of 487,751 transfers a second before, and 481,506 after (-1.3%). Its p99 went from 7.98 to 8.57 ms. Both ranges overlap.
- The longest wait at a fault (427 ms against 367), the worst p99 beside a dead replica (12.21 ms against 7.00) and the worst `transfer` p99 (11.74 ms against 9.41) all came after the fixes.

Three runs on different seeds, with one fault of each kind in a run, cannot tell these differences from noise. No cause was looked for, and nothing was tuned.

## The command and the machine

    ./x build --bin reprise-bench
    target/release/reprise build examples/lanternfall --out target/lanternfall.wasm
    target/release/reprise build examples/bank --out target/bank.wasm

    bench=target/release/reprise-bench
    $bench busy-world --seconds 10 --gb 0.2 --module target/lanternfall.wasm
    $bench failover --repeats 1 --faults kill,pause,cut,stall,hand-over --gb 0.2 --module target/lanternfall.wasm
    $bench transfer --seconds 10 --in-flight 2560 --no-peers --module target/bank.wasm

The machine had 32 virtual cores (AMD EPYC) and 128 GiB, and ran nothing else, though its host was shared. Three nodes and the players ran on it, with flushes of 2 ms or more.
The commits took turns, the earlier first. The only warm-up was each scenario's own, and every run drew a fresh seed.
Keys are uneven: veins and offers are drawn by Zipf 1.1, and accounts by Zipf 1.5.

No run was discarded, and each had less than the 0.5% of stolen time that [the rules](../../docs/reference/benchmarks.md#the-rules) allow.

## `busy-world`

5,000 players, at a fixed load of about 30,000 actions a second.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 4257679241 | 3101884211 | 2851696471 | 1996803690 | 2003444053 | 804273271 | |
| `reply_p50_ms` | 5.22 | 5.16 | 5.16 | 5.20 | 5.30 | 5.21 | +1.0% |
| `reply_p99_ms` | 6.74 | 6.66 | 7.01 | 6.72 | 7.21 | 6.68 | -0.3% |
| `reply_p999_ms` | 7.84 | 7.70 | 47.10 | 7.74 | 9.82 | 7.50 | -1.3% |
| `worst_gap_ms` | 11.84 | 10.51 | 55.68 | 11.34 | 19.74 | 11.15 | -4.2% |
| `watcher_p99_ms` | 43.78 | 43.01 | 43.74 | 43.01 | 43.52 | 42.78 | -1.7% |
| `longest_stall_ms` | 6.13 | 4.48 | 45.78 | 6.08 | 6.42 | 3.90 | -0.8% |
| `thread_us_per_action` | 11.00 | 10.95 | 10.84 | 11.34 | 11.61 | 11.34 | +3.6% |
| `gateway`, µs an action | 96.56 | 91.37 | 91.65 | 94.05 | 99.38 | 94.62 | +3.2% |
| `replicator`, µs an action | 45.64 | 43.54 | 43.89 | 45.61 | 46.99 | 45.96 | +4.7% |
| `server_cores` | 6.45 | 6.22 | 6.17 | 6.36 | 6.67 | 6.35 | +2.3% |
| `server_memory_gb` | 2.58 | 2.38 | 2.35 | 2.45 | 2.38 | 2.35 | 0 |
| `stolen_percent` | 0.2 | 0.0391 | 0.0587 | 0.0556 | 0.28 | 0.0653 | |

In a whole run, players were moved to another node 545, 1 and 0 times before, and 0, 0 and 10 after.

## `failover`

5,000 players, and nine faults in each run. The harness had no nftables, so **each `cut` is a second pause.**
In every run, `views_reloaded`, `needless_elections` and `hand_over_failed_calls` were 0.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 4258414158 | 1722059027 | 4180047936 | 1151223700 | 1998939960 | 2141650537 | |
| `worst_gap_ms` | 355.07 | 367.36 | 335.10 | 426.50 | 345.34 | 370.94 | +4.5% |
| `views_current_p99_ms` | 1141 | 1161 | 1153 | 1157 | 1151 | 1190 | +0.3% |
| `healthy_p99_ms` | 6.62 | 6.79 | 6.83 | 6.77 | 6.62 | 6.58 | -2.5% |
| `dead_replica_p99_ms` | 6.10 | 7.00 | 6.39 | 6.78 | 12.21 | 7.08 | +10.8% |
| `slow_replica_p99_ms` | 11.79 | 9.97 | 9.86 | 9.15 | 9.62 | 10.27 | -3.5% |
| `stolen_percent` | 0.1 | 0.0502 | 0.0826 | 0.0834 | 0.1 | 0.29 | |

The longest that any player waited, in ms:

| Fault | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `primary_kill` | 210.82 | 305.41 | 207.49 | 268.80 | 269.06 | 274.18 | +27.6% |
| `primary_pause` | 355.07 | 367.36 | 335.10 | 426.50 | 327.42 | 370.94 | +4.5% |
| `primary_cut` | 302.08 | 315.14 | 304.90 | 314.88 | 345.34 | 332.54 | +9.1% |
| `primary_stall` | 269.31 | 282.11 | 281.60 | 332.54 | 267.77 | 283.90 | +0.8% |
| `primary_hand_over` | 41.12 | 42.82 | 35.36 | 37.28 | 34.49 | 35.55 | -13.5% |
| `replica_kill` | 193.02 | 176.38 | 183.04 | 173.82 | 199.30 | 166.91 | -5.0% |
| `replica_pause` | 277.25 | 294.14 | 315.14 | 334.34 | 326.40 | 318.21 | +11.0% |
| `replica_cut` | 272.38 | 263.68 | 267.77 | 272.64 | 287.49 | 275.97 | +3.1% |
| `replica_stall` | 81.15 | 70.14 | 71.61 | 67.97 | 85.18 | 71.49 | -0.2% |

The longest that a node answered no one, in ms:

| Fault | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `primary_kill` | 54.82 | 99.70 | 37.35 | 74.07 | 74.23 | 70.29 | +35.1% |
| `primary_pause` | 172.26 | 172.03 | 170.63 | 179.62 | 170.88 | 171.39 | -0.4% |
| `primary_cut` | 170.35 | 168.82 | 181.47 | 179.21 | 180.76 | 179.72 | +5.5% |
| `primary_stall` | 163.58 | 175.57 | 170.60 | 167.07 | 166.92 | 169.24 | -2.1% |
| `primary_hand_over` | 17.66 | 23.26 | 28.58 | 15.67 | 16.71 | 18.32 | -28.2% |
| `replica_kill` | 44.61 | 39.97 | 41.44 | 62.09 | 52.17 | 47.60 | +25.9% |
| `replica_pause` | 20.69 | 16.23 | 43.93 | 30.19 | 20.91 | 21.36 | +3.2% |
| `replica_cut` | 23.18 | 32.12 | 18.18 | 31.44 | 21.76 | 18.30 | -6.1% |
| `replica_stall` | 33.82 | 36.60 | 38.32 | 36.64 | 36.27 | 33.06 | -0.9% |

At a killed replica this was longer in every later run, by 11 ms at the median, though the median of a player's longest wait did not grow.
The median time until 99% of views were current went from 207 to 264 ms at a killed primary. At no other fault did it grow by 1%.

## `transfer`

64 connections, with 40 calls each in flight.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 1376584391 | 1861210261 | 208946991 | 3199843991 | 3224518087 | 3416956363 | |
| `per_s` | 464,411 | 499,365 | 487,751 | 458,107 | 481,506 | 499,308 | -1.3% |
| `p50_ms` | 5.34 | 5.02 | 5.13 | 5.23 | 5.18 | 5.01 | +1.0% |
| `p99_ms` | 9.41 | 7.59 | 7.98 | 11.74 | 8.57 | 7.83 | +7.4% |
| `thread_us_per_action` | 1.58 | 1.44 | 1.44 | 1.82 | 1.53 | 1.41 | +6.3% |
| `gateway`, µs an action | 2.25 | 2.03 | 2.03 | 2.18 | 2.06 | 2.01 | +1.5% |
| `replicator`, µs an action | 2.13 | 1.87 | 1.80 | 2.06 | 1.95 | 1.83 | +4.3% |
| `server_cores` | 8.12 | 7.99 | 8.02 | 8.05 | 7.97 | 7.97 | -0.6% |
| `server_memory_gb` | 1.20 | 1.20 | 1.13 | 1.34 | 1.20 | 1.24 | +3.3% |
| `stolen_percent` | 0.0691 | 0.0063 | 0.0063 | 0.0126 | 0.0094 | 0.0094 | |

## What was not measured

- What any one fix costs, or the fourth fixes apart from the others. Each commit used its own harness and modules.
- The most that a world can take, a full gigabyte of state, and runs of full length.
- Real cuts, partial cuts, SIGTERM, and the restart of all three nodes.
- Backups, restores, fleets, every other scenario, separate machines and a real network.
