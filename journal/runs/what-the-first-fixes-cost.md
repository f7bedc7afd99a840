# What the first fixes cost

This compares 495c5681 (before) with fa74359a (after), 130 commits later, in three short runs of each.

- **`transfer` shows no cost:** a median of 465,211 transfers a second before, and 465,571 after.
- **`busy-world` is as prompt:** its median reply p99 was 7.42 ms before, and 7.31 ms after.
- **`busy-world` may take 2 to 4% more processor time for an action** on the world's thread (+2.4%), the replicator (+2.4%) and the gateway (+4.0%). The first two medians lie above the earlier range, and only the replicator's ranges do not overlap. The nodes' cores in all, polling included, stayed the same.
- The worst single `transfer` p99 (10.08 ms against 9.82) and the longest `busy-world` reply (22.78 ms against 21.92) both came after the fixes.

Three runs on different seeds cannot tell differences of a few percent from noise, in either direction. Nothing was tuned.

## The command and the machine

    ./x build --bin reprise-bench
    target/release/reprise build examples/bank --out target/bank.wasm
    target/release/reprise build examples/lanternfall --out target/lanternfall.wasm

    target/release/reprise-bench transfer --seconds 10 --in-flight 2560 --no-peers --module target/bank.wasm
    target/release/reprise-bench busy-world --seconds 10 --module target/lanternfall.wasm

The machine had 32 virtual cores (AMD EPYC) and 128 GiB, and ran nothing else, though its host was shared. Three nodes and the players ran on it, with flushes of 2 ms or more.
The commits took turns, the earlier first. No run was discarded, and the only warm-up was each scenario's own. Every run drew a fresh seed.
Keys are uneven in both: accounts are drawn by Zipf 1.5, and veins and offers by Zipf 1.1.

No run had a wrong answer or a miss, and each had less than the 0.5% of stolen time that is allowed.

## `transfer`

64 connections, with 40 calls each in flight.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 3597104861 | 3960775664 | 3384148925 | 1659125308 | 1899906227 | 162591646 |  |
| `per_s` | 455,190 | 465,959 | 465,211 | 459,118 | 465,571 | 468,474 | +0.1% |
| `p50_ms` | 5.52 | 5.33 | 5.38 | 5.49 | 5.39 | 5.27 | +0.2% |
| `p99_ms` | 8.56 | 9.82 | 8.12 | 8.26 | 8.30 | 10.08 | -3.0% |
| `thread_us_per_action` | 1.92 | 1.70 | 1.80 | 1.99 | 1.74 | 1.50 | -3.3% |
| `thread_busy_percent` | 87.55 | 79.27 | 83.83 | 91.24 | 81.01 | 70.43 | -3.4% |
| `server_cores` | 8.14 | 8.13 | 8.15 | 8.22 | 8.15 | 8.08 | +0.1% |
| `server_memory_gb` | 1.20 | 1.20 | 1.20 | 1.20 | 1.16 | 1.23 | 0 |
| `gateway`, µs an action | 2.35 | 2.25 | 2.29 | 2.39 | 2.29 | 2.15 | 0 |
| `replicator`, µs an action | 2.13 | 2.04 | 2.09 | 2.13 | 2.23 | 2.03 | +1.9% |
| `log`, µs an action | 0.92 | 0.84 | 0.79 | 0.89 | 0.81 | 0.81 | -3.6% |
| `executor`, µs an action | 5.30 | 4.71 | 4.82 | 5.33 | 5.00 | 4.43 | +3.7% |
| `views`, µs an action | 0.81 | 0.76 | 0.83 | 0.79 | 0.78 | 0.77 | -3.7% |
| `generator_cores` | 1.59 | 1.47 | 1.49 | 1.54 | 1.48 | 1.43 | -0.7% |
| `stolen_percent` | 0.0399 | 0.0157 | 0.0094 | 0.0126 | 0.0157 | 0.0063 |  |

## `busy-world`

5,000 players over 1 GB. The load is fixed at about 30,000 actions a second, so `actions_per_s` is what was offered, and not a capacity.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 1388718581 | 3852550823 | 276236974 | 3999974379 | 1512911279 | 661815179 |  |
| `actions_per_s` | 30,045 | 29,995 | 30,060 | 29,943 | 30,023 | 29,883 | -0.3% |
| `reply_p50_ms` | 5.34 | 5.24 | 5.29 | 5.32 | 5.31 | 5.31 | +0.4% |
| `reply_p99_ms` | 7.83 | 7.42 | 7.41 | 7.32 | 7.31 | 7.24 | -1.5% |
| `reply_p999_ms` | 11.20 | 10.74 | 10.56 | 10.02 | 10.06 | 9.96 | -6.7% |
| `worst_gap_ms` | 16.16 | 16.27 | 21.92 | 13.97 | 17.12 | 22.78 | +5.2% |
| `watcher_p50_ms` | 23.71 | 23.63 | 23.74 | 23.65 | 23.70 | 23.68 | -0.1% |
| `watcher_p99_ms` | 43.68 | 43.87 | 43.97 | 43.42 | 42.94 | 43.26 | -1.4% |
| `longest_stall_ms` | 7.99 | 9.26 | 7.78 | 6.78 | 7.50 | 7.40 | -7.4% |
| `entry_s` | 5.02 | 5.02 | 5.02 | 5.01 | 5.02 | 5.02 | 0 |
| `thread_us_per_action` | 11.50 | 11.15 | 11.42 | 11.75 | 11.69 | 11.48 | +2.4% |
| `thread_busy_percent` | 34.54 | 33.45 | 34.32 | 35.19 | 35.09 | 34.31 | +2.2% |
| `server_cores` | 7.18 | 6.90 | 7.04 | 7.05 | 7.25 | 7.03 | +0.1% |
| `server_memory_gb` | 5.26 | 5.29 | 5.25 | 5.26 | 5.25 | 5.25 | -0.2% |
| `gateway`, µs an action | 98.27 | 94.08 | 94.51 | 98.26 | 98.65 | 97.32 | +4.0% |
| `replicator`, µs an action | 45.07 | 44.35 | 44.50 | 45.57 | 46.00 | 45.24 | +2.4% |
| `log`, µs an action | 9.00 | 8.48 | 8.59 | 9.06 | 8.54 | 8.91 | +3.7% |
| `executor`, µs an action | 33.54 | 31.30 | 31.59 | 21.92 | 33.51 | 32.02 | +1.4% |
| `views`, µs an action | 18.60 | 27.61 | 24.66 | 25.85 | 18.70 | 21.93 | -11.1% |
| `rows_read_mean` | 5.89 | 5.89 | 5.89 | 5.91 | 5.92 | 5.92 | +0.5% |
| `watchers_mean` | 53.64 | 53.39 | 52.56 | 53.88 | 53.76 | 53.46 | +0.7% |
| `bytes_per_player_s` | 8,180 | 8,145 | 8,034 | 8,179 | 8,206 | 8,139 | +0.4% |
| `generator_cores` | 3.07 | 2.95 | 2.98 | 3.05 | 3.09 | 2.94 | +2.3% |
| `generator_lag_p99_ms` | 0.48 | 0.48 | 0.48 | 0.45 | 0.43 | 0.49 | -6.2% |
| `stolen_percent` | 0.3 | 0.0623 | 0.059 | 0.0623 | 0.059 | 0.0557 |  |

No run had an election or a reconnection in its measured 10 s. Outside them, players were moved to a node "which has more room" 0, 1 and at least 2 times before, and 0, 0 and **at least 32** times after.
Only the first two lines of each run's list of such troubles were kept, so the third runs may have had more, or other kinds. The cause of the 32 was not looked for.

## What was not measured

- What any one fix costs. Each commit also used its own harness and modules, and Lanternfall's `accept` now reads one row more.
- What a new compiler profile would give back. Both builds used the same committed one, so functions that have changed since it was recorded are compiled without its guidance.
- The most that a world can take: `capacity`, and `transfer` at other depths. At this depth, waiting for flushes can hide a small cost in processor time.
- Runs of full length, and so rare stalls and the growth of memory.
- Availability: failover, restarts, stops, rebuilds, upgrades and overload.
- Backups and restores, SQL, feeds, messages between worlds, fleets, read copies, TLS, modules in TypeScript and every other scenario. Many of the fixes are in those parts.
- Separate machines, a real network, and the other databases.
