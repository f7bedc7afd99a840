# What the third fixes cost

This compares 495c5681 (before) with 66bd1961 (after), 467 commits later, in three short runs of each. So it includes the [first](what-the-first-fixes-cost.md) and [second](what-the-second-fixes-cost.md) fixes.

- **No run had a wrong answer or a miss.**
- **`busy-world` was slower after the fixes.** The median time of the world's thread for an action went from 10.92 to 11.69 µs (+7%), and reply p99 from 6.69 to 7.12 ms (+6%). That may be the fixes or the host: the ranges overlap, and two later runs and one earlier had too much stolen time.
- **A healthy `fleet` shows no clear cost:** reply p99 went from 10.26 to 10.37 ms. But one later run took **5.18 GB**, against 4.22 to 4.40 in the other five. The cause was not looked for.
- **A killed node kept players waiting less:** a median of 117 ms, against 204.
- **`repair_s` went from 3.2 to 32.6, but it times different things** in the two commits, as explained below.

Three runs on different seeds cannot tell differences of a few percent from noise. Nothing was tuned.

## The command and the machine

    ./x build --bin reprise-bench
    target/release/reprise build examples/lanternfall --out target/lanternfall.wasm

    bench="target/release/reprise-bench --module target/lanternfall.wasm"
    $bench busy-world --seconds 10 --gb 0.2
    $bench fleet --nodes 6 --worlds 100 --players 250 --seconds 10 --no-idle-cost

The machine had 32 virtual cores (AMD EPYC) and 128 GiB, and ran nothing else, though its host was shared. The nodes and the players ran on it, with flushes of 2 ms or more.
The commits took turns, the earlier first. The only warm-up was each scenario's own, and every run drew a fresh seed.
Keys are uneven: veins and offers are drawn by Zipf 1.1, and the fleet's world k has 250/k players, or none in the last quarter.

A run marked † had over 0.5% of stolen time, so by [the rules](../../docs/reference/benchmarks.md#the-rules) its latency counts neither way. No run was discarded: every median here is of all three.

## `busy-world`

5,000 players on three nodes, at a fixed load of about 30,000 actions a second.

| Figure | Before 1 | 2 | 3† | After 1† | 2† | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 1923819869 | 855912169 | 648207099 | 284661576 | 3858087834 | 2428502670 | |
| `reply_p50_ms` | 5.11 | 5.20 | 5.30 | 5.42 | 5.34 | 5.23 | +2.7% |
| `reply_p99_ms` | 6.57 | 6.69 | 6.92 | 7.48 | 7.12 | 6.81 | +6.4% |
| `reply_p999_ms` | 7.73 | 7.84 | 8.17 | 9.34 | 8.46 | 8.31 | +7.9% |
| `worst_gap_ms` | 11.06 | 13.28 | 11.61 | 13.03 | 11.92 | 13.39 | +12.2% |
| `watcher_p99_ms` | 43.04 | 43.36 | 43.01 | 43.17 | 43.10 | 43.90 | +0.3% |
| `thread_us_per_action` | 10.51 | 10.92 | 11.39 | 11.89 | 11.69 | 11.33 | +7.1% |
| `gateway`, µs an action | 88.78 | 92.80 | 99.36 | 103.08 | 99.74 | 95.13 | +7.5% |
| `replicator`, µs an action | 43.03 | 44.01 | 46.37 | 47.56 | 47.40 | 46.04 | +7.7% |
| `server_cores` | 6.00 | 6.27 | 6.66 | 6.94 | 6.72 | 6.43 | +7.2% |
| `server_memory_gb` | 2.34 | 2.41 | 2.37 | 2.38 | 2.41 | 2.38 | +0.4% |
| `stolen_percent` | 0.0326 | 0.0655 | 0.74 | 1.07 | 0.62 | 0.16 | |

The one later run that counts is above both earlier ones that do: by 4 and 8% in the thread's time, and by 2 and 4% in p99. Reply p99.9 was worse in every later run than in any earlier one.
Outside the measured 10 s, players were moved to another node 0, 0 and 4 times before, and 0, 10 and 1 after.

## `fleet`

100 worlds and 1,188 players on six nodes, at about 7,100 actions a second. Then a node with 50 copies is killed, which the rows from `node_loss_gap_ms` to `most_moves_of_a_world` describe.

| Figure | Before 1 | 2 | 3 | After 1 | 2 | 3 | Change of median |
|---|--:|--:|--:|--:|--:|--:|--:|
| `seed` | 1405678811 | 3606633302 | 1776300577 | 896958054 | 691448181 | 2310526021 | |
| `reply_p50_ms` | 7.36 | 7.35 | 7.57 | 7.20 | 7.46 | 7.47 | +1.4% |
| `reply_p99_ms` | 10.25 | 10.26 | 10.64 | 10.00 | 10.60 | 10.37 | +1.1% |
| `worst_world_reply_p99_ms` | 11.03 | 11.19 | 11.40 | 11.49 | 11.49 | 11.26 | +2.7% |
| `watcher_p99_ms` | 26.58 | 26.51 | 26.99 | 26.34 | 26.70 | 26.62 | +0.2% |
| `server_cores` | 3.61 | 3.75 | 4.02 | 3.52 | 3.87 | 3.96 | +3.2% |
| `server_memory_gb` | 4.40 | 4.37 | 4.35 | 4.39 | 4.22 | 5.18 | +0.5% |
| `node_loss_gap_ms` | 203.52 | 170.75 | 212.48 | 117.38 | 111.10 | 172.67 | -42.3% |
| `idle_gap_ms` | 165.10 | 135.65 | 163.31 | 60.42 | 59.02 | 33.66 | -63.9% |
| `repair_s` | 3.25 | 3.22 | 3.24 | 32.60 | 32.55 | 32.46 | |
| `repair_reply_p99_ms` | 92.16 | 72.26 | 126.59 | 14.54 | 14.68 | 13.34 | |
| `most_moves_of_a_world` | 0 | 0 | 0 | 1 | 1 | 1 | |
| `stolen_percent` | 0.0332 | 0.0124 | 0.0342 | 0.0493 | 0.0200 | 0.0155 | |

**The repair's figures cannot be compared.** The harness stops that clock when the killed node votes in no world. Before, that was when it lost its seats, after 3 s, with no copy yet made again.
Now a killed process [keeps its seats while its machine answers](../../docs/operate/fleet.md#when-a-machine-dies), so the clock runs through the grace of 30 s and the real repair, and the p99 is of ten times as many replies. This was read from the code and the documents, not tested apart.
Keeping the seats has a price, which these runs do not show: meanwhile, [a world waits if another voter loses power](../bugs/replication/WEAK-12-power-cut-beside-a-seated-absentee.md).

In a whole run, players were moved 1,073 to 1,158 times before, and 1,167 to 1,198 after. Their connections failed 402 to 480 times before, and 404 to 462 after.

## What was not measured

- What any one fix costs, or the third fixes apart from the others. Each commit used its own harness and module.
- A real repair before the fixes, and the loss of a whole machine.
- The whole fleet, what an idle copy costs, a full gigabyte of state, and runs of full length.
- Every other scenario, separate machines and a real network.
