# What revision 8 costs

This compares f116f0ee (before) with 6dff921a (after), 201 commits later, in three short runs of each.

- **No run of these three scenarios had a wrong answer or a miss.**
- **`busy-world` takes the same processor time in all:** a median of 15.36 cores before and after. But the replicator's time for an action went from 15.36 to 17.06 µs (+11%), and was higher in every later run than in any earlier one. The world's thread went from 7.91 to 8.27 µs (+4.6%), in ranges that overlap.
- **Its latency counts neither way,** since the host stole too much time in four runs of six. Median reply p99 was 8.23 ms before and 8.40 after.
- **`transfer` shows no cost:** a median of 464,853 transfers a second before, and 480,355 after (+3.3%). The ranges overlap, so that is no gain either.
- **`fleet` may cost about 5% more.** It took a median of 5.88 cores before and 6.19 after, and more in each of the three pairs, though the ranges overlap. Reply p99 went from 13.42 to 14.31 ms. Reply p50 and the repair were longer in every later run, and the longest wait at the loss of a node (345 ms against 241) came after the fixes.
- **An overloaded launch night gave no wrong view,** in three runs of each. One later run had 10 misses, and the longest wait (3.5 s against 2.4) came after the fixes.

So the fixes cost little: nothing clear in one world's total, and perhaps a twentieth in a fleet. Three runs on different seeds cannot tell a few percent from noise. No cause was looked for, and nothing was tuned.

**The later build's profile is stale.** Both release builds are guided by the profile that was recorded at 24fee7ac, and a function that has changed since is compiled without it. So it is stale for both, and more so for the later. Some of the cost may go when `./x profile` records it again, which was not tried.

## The command and the machine

    ./x bench busy-world --players 10000 --gb 0.2 --seconds 10 --json
    ./x bench transfer --seconds 10 --in-flight 2560 --no-peers --json
    REPRISE_REPAIR_GRACE_MS=1500 ./x bench fleet --nodes 6 --worlds 100 --players 500 --seconds 10 --no-idle-cost --json

The machine had 32 virtual cores (AMD EPYC) and 128 GiB, and ran nothing else, though its host was shared. The nodes and the players ran on it, with flushes of 2 ms or more.
Each commit used its own harness and modules, which were built beforehand. The commits took turns, the earlier first. The only warm-up was each scenario's own, and every run drew a fresh seed.
Keys are uneven: veins and offers are drawn by Zipf 1.1, and accounts by Zipf 1.5.

No run was discarded. A stage's time for an action leaves out polling. That of all nodes includes it, and is `server_cores` over the rate.

## `busy-world`

10,000 players on three nodes. Only the second earlier run and the third later one were within the 0.5% of stolen time that [the rules](../../docs/reference/benchmarks.md#the-rules) allow.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 2949460174 | 1562864369 | 1374432040 | 3011873220 | 2770780212 | 4066249792 | |
| `actions_per_s` | 60,028 | 60,004 | 60,006 | 59,907 | 59,888 | 60,006 | -0.2% |
| `reply_p50_ms` | 5.50 | 5.35 | 5.44 | 5.62 | 5.46 | 5.38 | +0.4% |
| `reply_p99_ms` | 9.47 | 8.10 | 8.23 | 9.26 | 8.40 | 7.49 | +2.1% |
| `reply_p999_ms` | 21.14 | 10.82 | 10.50 | 14.16 | 10.90 | 10.81 | +0.7% |
| `watcher_p99_ms` | 46.14 | 45.70 | 45.89 | 46.14 | 45.82 | 45.66 | -0.2% |
| `longest_stall_ms` | 18.60 | 6.11 | 5.13 | 9.06 | 7.09 | 6.85 | +16.0% |
| `generator_lag_p99_ms` | 1.13 | 0.91 | 1.19 | 1.38 | 1.06 | 0.87 | -6.2% |
| `thread_us_per_action` | 8.51 | 7.91 | 7.87 | 8.80 | 8.27 | 7.85 | +4.6% |
| `gateway`, µs an action | 91.16 | 95.62 | 95.98 | 99.29 | 95.19 | 95.84 | +0.2% |
| `replicator`, µs an action | 15.36 | 15.31 | 15.59 | 17.21 | 16.66 | 17.06 | +11.1% |
| `log`, µs an action | 5.28 | 4.99 | 5.05 | 5.38 | 5.03 | 4.94 | -0.4% |
| `executor`, µs an action | 24.64 | 22.99 | 22.92 | 25.51 | 23.58 | 23.36 | +2.6% |
| `views`, µs an action | 20.93 | 21.06 | 20.89 | 22.27 | 21.23 | 20.52 | +1.4% |
| `server_cores` | 15.19 | 15.44 | 15.36 | 15.63 | 15.35 | 15.36 | +0.0% |
| All nodes, µs an action | 253.0 | 257.3 | 256.0 | 260.9 | 256.3 | 256.0 | +0.1% |
| `server_memory_gb` | 2.82 | 2.75 | 2.79 | 2.75 | 2.79 | 2.69 | -1.4% |
| `bytes_per_player_s` | 8427 | 8429 | 8424 | 8491 | 8422 | 8361 | -0.1% |
| `stolen_percent` | 1.59 | 0.50 | 1.94 | 1.98 | 1.53 | 0.46 | |

In the first earlier run, 9,356 calls were refused as overloaded outside the measured ten seconds, so they are not misses. No other run of `busy-world` had a refusal.

## `transfer`

64 connections, with 40 calls each in flight.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 1923474060 | 488555632 | 764769790 | 3363269824 | 3302423938 | 4047878707 | |
| `per_s` | 444,072 | 464,853 | 492,485 | 480,355 | 471,427 | 485,023 | +3.3% |
| `p50_ms` | 5.63 | 5.30 | 5.09 | 5.18 | 5.29 | 5.13 | -2.3% |
| `p99_ms` | 8.92 | 9.87 | 8.03 | 8.91 | 8.53 | 7.93 | -4.4% |
| `thread_us_per_action` | 1.91 | 1.70 | 1.45 | 1.56 | 1.65 | 1.44 | -8.2% |
| `gateway`, µs an action | 2.39 | 2.16 | 2.04 | 2.08 | 2.11 | 1.95 | -3.7% |
| `replicator`, µs an action | 2.62 | 2.22 | 1.92 | 2.12 | 2.23 | 2.12 | -4.5% |
| `log`, µs an action | 0.89 | 0.77 | 0.67 | 0.73 | 0.78 | 0.68 | -5.2% |
| `executor`, µs an action | 5.51 | 4.80 | 4.25 | 4.51 | 4.56 | 4.32 | -6.0% |
| `views`, µs an action | 0.83 | 0.79 | 0.70 | 0.76 | 0.79 | 0.68 | -3.8% |
| `server_cores` | 8.15 | 8.03 | 7.97 | 8.03 | 8.05 | 7.89 | +0.0% |
| All nodes, µs an action | 18.4 | 17.3 | 16.2 | 16.7 | 17.1 | 16.3 | -3.5% |
| `server_memory_gb` | 1.20 | 1.27 | 1.24 | 1.24 | 1.20 | 1.17 | -3.2% |
| `stolen_percent` | 0.0725 | 0.0094 | 0.0094 | 0.0063 | 0.0126 | 0.0094 | |

## `fleet`

100 worlds and 2,416 players on six nodes, of which one is then killed. The grace before a repair was cut to 1.5 s. No call was missed during the repair.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 1823899307 | 3829034286 | 2059936960 | 4055242686 | 983545875 | 3858810987 | |
| `actions_per_s` | 14,450 | 14,472 | 14,383 | 14,471 | 14,491 | 14,505 | +0.3% |
| `reply_p50_ms` | 8.53 | 8.65 | 8.31 | 9.10 | 8.99 | 8.67 | +5.4% |
| `reply_p99_ms` | 13.50 | 12.76 | 13.42 | 14.31 | 12.90 | 14.33 | +6.6% |
| `worst_world_reply_p99_ms` | 14.83 | 13.46 | 14.82 | 15.53 | 13.62 | 15.57 | +4.8% |
| `watcher_p99_ms` | 28.26 | 28.21 | 28.53 | 28.96 | 28.27 | 29.07 | +2.5% |
| `generator_lag_p99_ms` | 0.73 | 0.71 | 0.64 | 0.75 | 0.68 | 0.65 | -4.2% |
| `server_cores` | 6.11 | 5.88 | 5.46 | 6.33 | 6.19 | 5.75 | +5.3% |
| All nodes, µs an action | 422.8 | 406.3 | 379.6 | 437.4 | 427.2 | 396.4 | +5.1% |
| `server_memory_gb` | 5.78 | 6.67 | 7.20 | 6.38 | 6.39 | 6.41 | -4.2% |
| `node_loss_gap_ms` | 232.70 | 241.28 | 113.66 | 118.85 | 344.58 | 162.69 | -30.1% |
| `repair_s` | 3.61 | 3.59 | 3.44 | 3.77 | 3.66 | 4.06 | +5.0% |
| `repair_reply_p99_ms` | 108.80 | 107.84 | 42.18 | 35.01 | 201.34 | 42.72 | -60.4% |
| `stolen_percent` | 0.044 | 0.0314 | 0.0197 | 0.0383 | 0.0543 | 0.0214 | |

The whole scenario, with its set-up and checks, took 43, 42 and 42 s before, and 46, 48 and 46 s after. Where the extra time went was not measured.

## An overloaded launch night

This looks for [KN-4](../bugs/queries/KN-4-twenty-wrong-views.md)'s wrong views, in a second sitting on a machine of the same kind, with the commits again taking turns.

    ./x bench launch-night --worlds 100 --load 0.1 --seconds 30 --node-cores 1 --threads 3 --check-one-in 1 --json

There were 1,171 players, and every player's whole view was checked. To overload the machine, a busy loop ran on each core for 35 s, beginning 5 s after the players began to enter.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| `seed` | 1289793706 | 1181306228 | 43843381 | 2691645798 | 2789577021 | 2367485675 |
| `wrong_answers` | 0 | 0 | 0 | 0 | 0 | 0 |
| `misses` | 0 | 0 | 0 | 0 | 0 | 10 |
| Times that a player lost their node | 2,598 | 2,911 | 2,570 | 3,123 | 2,738 | 2,847 |
| `reply_p99_ms` | 96.77 | 27.15 | 29.68 | 30.50 | 27.33 | 31.06 |
| `fault_reply_p99_ms` | 1484 | 1162 | 1137 | 1224 | 1737 | 683 |
| `worst_gap_ms` | 2403 | 1816 | 1828 | 1982 | 3519 | 1406 |
| `server_cores` | 2.85 | 2.72 | 2.62 | 2.87 | 2.85 | 2.60 |
| `stolen_percent` | 1.23 | 0.65 | 0.34 | 0.29 | 0.42 | 0.11 |

Nothing was lost or duplicated, and none of a run's 40 matches and 47 crossings was missed. The 10 misses were calls refused as overloaded.

KN-4 did not show, but this does not close it. The earlier commit gave no wrong view either. The night was a quarter as long as in that page's attempts, and the overload was milder: their longest wait was over 24 s.

## What was not measured

- What any one fix costs, and either commit with a fresh profile.
- The most that a world can take, a full gigabyte of state, and runs of full length.
- `failover`, idle worlds, backups, TLS, every other scenario, separate machines and a real network.
