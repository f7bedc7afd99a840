# What the second fixes cost

This compares 495c5681 (before) with f86807c4 (after), 350 commits later, in three short runs of each. So it includes [the first fixes](what-the-first-fixes-cost.md).

- **No run had a wrong answer or a miss,** and `failover` lost and duplicated nothing.
- **15,000 players still hold,** over 0.2 GB, in both later runs that count. The other had too much stolen time, and a reply p99 of 10.06 ms, which is over the limit of 10.
- **`capacity` was slower after the fixes.** The median time of the world's thread for an action went from 6.74 to 7.62 µs (+13%), and reply p99 from 6.69 to 7.73 ms (+16%). The longest reply was worse in every later run: 25 to 100 ms, against 12 to 19.
- **That may be the fixes or the host.** The ranges of the thread's time and of p99 overlap, and the six runs fall in the same order by the thread's time as by stolen time.
- **A paused or stalled primary may cost players 25 to 45 ms more.** The median gap went from 351 to 395 ms at a pause, from 295 to 323 at the pause that stands for a cut, and from 267 to 291 at a stalled disk. Only the second's ranges do not overlap, by 1 ms. At a kill it went from 327 to 270.

Three runs on different seeds, with one fault of each kind in a run, cannot tell these differences from noise. Nothing was tuned.

## The command and the machine

    ./x build --bin reprise-bench
    target/release/reprise build examples/lanternfall --out target/lanternfall.wasm

    bench="target/release/reprise-bench --module target/lanternfall.wasm"
    $bench capacity --players 15000 --seconds 15 --gb 0.2
    $bench failover --repeats 1 --faults kill,pause,cut,stall,hand-over --gb 0.2

Both are smaller than their defaults (1 GB, 60 s, and every fault five times), so that two builds and six runs would fit in 27 minutes. The sizes were fixed before the first run, from the time that the builds had left. The builds took 10 minutes, and the runs 13.

The machine had 32 virtual cores (AMD EPYC) and 128 GiB, and ran nothing else, though its host was shared. Three nodes and the players ran on it, with flushes of 2 ms or more.
The commits took turns, the earlier first. The only warm-up was each scenario's own, and every run drew a fresh seed.

A run marked † had over 0.5% of stolen time, so by [the rules](../../docs/reference/benchmarks.md#the-rules) its latency counts neither way. No run was discarded: every median here is of all three.

## `capacity`

The load is fixed at about 90,000 actions a second. Every run but the marked one holds.

| Figure | Before 1 | 2 | 3 | After 1† | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 2515687283 | 3601245067 | 2518465371 | 604793154 | 2881493310 | 2678005438 | |
| `actions_per_s` | 90051 | 89990 | 90156 | 90050 | 89955 | 89976 | -0.1% |
| `reply_p50_ms` | 5.43 | 5.19 | 4.97 | 5.64 | 5.34 | 5.38 | +3.7% |
| `reply_p99_ms` | 8.28 | 6.69 | 6.14 | 10.06 | 7.73 | 7.30 | +15.5% |
| `reply_p999_ms` | 13.70 | 9.30 | 7.70 | 25.14 | 16.86 | 9.63 | +81.3% |
| `worst_gap_ms` | 18.91 | 11.75 | 12.86 | 100.29 | 24.69 | 48.96 | +280.7% |
| `watcher_p99_ms` | 45.44 | 45.22 | 45.06 | 45.86 | 45.34 | 45.34 | +0.3% |
| `longest_stall_ms` | 11.06 | 5.68 | 4.95 | 16.06 | 8.30 | 5.81 | +46.1% |
| `entry_s` | 8.38 | 6.02 | 6.03 | 6.03 | 6.02 | 6.02 | -0.2% |
| `thread_us_per_action` | 7.83 | 6.74 | 6.26 | 8.30 | 7.40 | 7.62 | +13.1% |
| `thread_busy_percent` | 70.48 | 60.67 | 56.46 | 74.73 | 66.58 | 68.52 | +12.9% |
| `server_cores` | 21.44 | 21.43 | 21.42 | 21.40 | 21.43 | 21.39 | -0.1% |
| `server_memory_gb` | 3.34 | 3.09 | 3.09 | 3.10 | 3.10 | 3.07 | +0.3% |
| `generator_lag_p99_ms` | 0.39 | 0.31 | 0.27 | 0.49 | 0.43 | 0.35 | +38.7% |
| `stolen_percent` | 0.42 | 0.0996 | 0.0062 | 0.81 | 0.13 | 0.29 | |

Without the marked run, the thread's time is up 11%, and reply p99 12%.

Outside its measured 15 s, the first run before the fixes had **57,228 calls refused** as overload, and moved players to another node at least 1,358 times. The cause was not looked for.
The other earlier runs moved players 5 and 0 times, and the later ones 10, 8 and 5 times, with no other trouble.

## `failover`

5,000 players, and nine faults in each run. The harness had no nftables, so **each `cut` is a second pause.**
In every run, `wrong_answers`, `lost`, `duplicated`, `misses`, `views_reloaded`, `needless_elections` and `hand_over_failed_calls` were 0.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3† | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 890864743 | 4916101 | 2177545275 | 1430365184 | 2078780002 | 4154802817 | |
| `worst_gap_ms` | 463.62 | 342.78 | 350.72 | 419.07 | 394.75 | 478.21 | +19.5% |
| `views_current_p99_ms` | 1149 | 1151 | 1149 | 1159 | 1164 | 1155 | +0.9% |
| `views_resumed` | 26540 | 26490 | 26189 | 26657 | 26291 | 26567 | +0.3% |
| `hand_over_ms` | 15.55 | 18.95 | 14.10 | 11.56 | 26.24 | 14.79 | -4.9% |
| `healthy_p99_ms` | 6.96 | 6.53 | 6.68 | 6.98 | 6.80 | 6.92 | +3.6% |
| `dead_replica_p99_ms` | 7.78 | 7.56 | 7.70 | 6.58 | 6.64 | 6.86 | -13.8% |
| `slow_replica_p99_ms` | 9.84 | 9.92 | 9.46 | 10.57 | 9.07 | 11.45 | +7.4% |
| `stolen_percent` | 0.29 | 0.0317 | 0.18 | 0.14 | 0.0512 | 1.39 | |

The longest that any player waited, in ms:

| Fault | Before 1 | 2 | 3 | After 1 | 2 | 3† | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `primary_kill` | 327.17 | 339.46 | 248.96 | 370.43 | 269.57 | 231.55 | -17.6% |
| `primary_pause` | 463.62 | 342.78 | 350.72 | 419.07 | 394.75 | 362.50 | +12.6% |
| `primary_cut` | 311.55 | 283.90 | 294.91 | 361.22 | 323.33 | 312.58 | +9.6% |
| `primary_stall` | 280.83 | 251.65 | 266.75 | 291.07 | 296.19 | 259.20 | +9.1% |
| `primary_hand_over` | 42.27 | 36.29 | 42.24 | 33.85 | 37.70 | 39.52 | -10.7% |
| `replica_kill` | 215.94 | 169.98 | 185.22 | 197.25 | 183.68 | 168.96 | -0.8% |
| `replica_pause` | 335.36 | 301.57 | 309.25 | 314.11 | 303.36 | 478.21 | +1.6% |
| `replica_cut` | 283.90 | 329.22 | 279.04 | 276.22 | 276.22 | 320.00 | -2.7% |
| `replica_stall` | 69.31 | 76.67 | 72.96 | 68.80 | 69.76 | 67.52 | -5.7% |

The longest that a node answered no one, in ms:

| Fault | Before 1 | 2 | 3 | After 1 | 2 | 3† | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `primary_kill` | 84.01 | 89.59 | 73.74 | 85.00 | 83.75 | 46.76 | -0.3% |
| `primary_pause` | 177.86 | 170.66 | 177.47 | 215.67 | 180.20 | 171.76 | +1.5% |
| `primary_cut` | 169.13 | 173.25 | 173.62 | 180.76 | 173.69 | 176.32 | +1.8% |
| `primary_stall` | 163.25 | 165.90 | 165.78 | 163.96 | 168.16 | 166.23 | +0.3% |
| `primary_hand_over` | 15.55 | 18.95 | 14.10 | 11.56 | 26.24 | 14.79 | -4.9% |
| `replica_kill` | 45.13 | 52.78 | 29.40 | 57.80 | 52.69 | 31.10 | +16.8% |
| `replica_pause` | 33.27 | 23.31 | 22.19 | 30.57 | 24.31 | 20.40 | +4.3% |
| `replica_cut` | 49.95 | 15.32 | 34.53 | 22.16 | 23.28 | 38.88 | -32.6% |
| `replica_stall` | 32.11 | 30.23 | 31.09 | 40.24 | 37.33 | 40.88 | +29.4% |

At a replica's stalled disk this was longer in every later run, by about 9 ms, though the longest wait of a player did not grow.

Until 99% of views were current, in ms:

| Fault | Before 1 | 2 | 3 | After 1 | 2 | 3† | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `primary_kill` | 322.30 | 358.40 | 246.02 | 367.87 | 272.64 | 216.19 | -15.4% |
| `primary_pause` | 854.02 | 919.55 | 862.72 | 825.34 | 896.51 | 792.06 | -4.3% |
| `primary_cut` | 877.57 | 843.26 | 731.65 | 936.96 | 815.10 | 833.54 | -1.2% |
| `primary_stall` | 1149 | 1151 | 1149 | 1159 | 1164 | 1132 | +0.9% |
| `primary_hand_over` | 77.44 | 79.10 | 79.81 | 82.43 | 78.08 | 76.74 | -1.3% |
| `replica_kill` | 218.50 | 170.62 | 183.30 | 195.46 | 182.66 | 167.81 | -0.3% |
| `replica_pause` | 837.12 | 956.93 | 861.18 | 854.53 | 855.04 | 821.25 | -0.8% |
| `replica_cut` | 876.03 | 801.79 | 792.58 | 826.88 | 880.13 | 800.77 | +3.1% |
| `replica_stall` | 1137 | 1150 | 1143 | 1137 | 1155 | 1155 | +1.0% |

## What was not measured

- What any one fix costs, or the second fixes apart from the first. Each commit used its own harness and module.
- What a new compiler profile would give back. Functions that have changed since the committed one was recorded are compiled without its guidance.
- The largest size that holds, a full gigabyte of state, and runs of full length.
- Real cuts, partial cuts, SIGTERM, and the restart of all three nodes.
- Every other scenario, separate machines and a real network.
