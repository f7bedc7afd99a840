# A release build that a profile guides

## The problem

The profiles of the world's thread and of the replicator are flat, which is where a compiler that knows the counts can do most. A prototype took 7 to 8% off `replay`.

## The options

| Option | Verdict |
|---|---|
| `./x build` instruments, trains and builds again | Not built. The instrumented build took 4 to 6 minutes on a shared machine. Every user would also need LLVM's tools and room for a cluster, and no two builds would be alike |
| A committed profile, given through `RUSTFLAGS` | Not built. A profile knows functions by their symbols, which hash Cargo's metadata. Any new version of ours or of a dependency would silently void it |
| **A committed profile, given by a wrapper around the workspace's own crates, which also fixes their metadata** | Chosen. Dependencies are built once for all kinds of release build. Symbols in a profile of earlier code were still those of a later build |

`./x profile` records it, from 2,000 players and some seconds of transfers. Functions that never ran are left out of the file, so that SQL, imports and the simulator are not compiled for size.
A function that has changed, or another release of Rust, is compiled as before.

## What went wrong

- Counters in a mapped file would have survived the benchmark's killing of its nodes. With value profiling on, every such file was refused as truncated. So the training has a cluster of its own, which exits cleanly.
- `cluster down` then killed nodes that were slow to stop. The profile held only the players, the build took it without a word, and it gained 0 to 3%. Training now fails unless each node has left its counts.

## Measured

Side by side on one core, as ratios of processor time, guided over plain. The hashes were the same.

| Example | The profile alone |
|---|---|
| `replay`, 20,000 players | 0.95, 0.93 |
| `transfers` | 1.00, 0.96; 10,270 instructions for 10,680 |
| `transfers` in TypeScript | 0.96, 0.95 |

Whole clusters are too noisy to show that much. There is one run for each figure, on 32 otherwise idle cores, with a profile that was recorded a few changes earlier. The host stole up to 3% in the transfers, and 12 to 16% under the players.

| µs | Plain | Guided |
|---|---|---|
| A transfer: the world's thread | 1.84 | 1.81, 1.48 |
| The primary's replicator | 1.69 | 1.59, 1.35 |
| All gateways | 2.08 | 1.99, 1.71 |
| An action of 15,000 players: the world's thread | 8.5 | 9.0 |
| The primary's replicator | 6.5 | 6.0 |
| All gateways | 93 | 86 |
