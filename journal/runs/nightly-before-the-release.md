# Nightly, old programs and old data before 0.2.0

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

All of this ran at `1ee31fdd`. Nightly had eight cores of a busy 32-core machine, and its times include builds. **It has still not run whole.**

| Part | Time | Result |
|---|---|---|
| `model` | 263 s | Passed |
| `planted` | 970 s | **Failed.** 109 of 111 were caught |
| `slow` | 204 s | Passed |
| `known-bugs` | 573 s | Passed. K20, N25 and S17 show. F1 did not, at 2.4 times the allowance. F3's script broke, since its 6,136 players could not all enter |
| `fuzz`, `systems`, `packages` | | Not run, for lack of time |
| `advisories` | | Not run, since GitHub is out of reach |

Two hunts ended at a seed that fails with no bug planted.

- `grow-past-a-cap` met seed 61 of `voter_out_of_memory`. An import's last step came with `room_bytes` of 0, and the world refused it as too large.
  The simulator's model (`model/imports.rs`) weighs the parts only as they arrive, while the world weighs them again at the last step. The model needs that rule. The bug itself shows at seed 89.
- `archive-leaves-gap-open` met seed 1333, where the check of three copies objects to a forced configuration. No earlier seed caught the bug, so it needs a directed scenario.

## Programs of efa92482

That release's own real-node tests were built from its source, with its Rust client, harness and module SDK, and the new binary was put in the place of its `target/debug/reprise`.
Of its 597 tests, the 59 of calls, commands, psql, views, visibility, upgrades, time travel, read copies and the tutorial were run. The tutorial and 53 others passed.

| Failure | Cause |
|---|---|
| `psql` may delete rows; a node forwards and gives no 307; a publish asks for `--break-clients` | Intended, and in the changelog |
| A restored world's export differs from `export --at` | Probably the stamps, for which the changelog gives `--plain`. Not confirmed |
| After a joined node's restart or lost disk, one node's `directory` differs between two lists | Probably the seat that an absent voter now gives up. Not confirmed |

Its TypeScript and C# clients were not run, and its manual was not followed beyond these tests.

## Old data

The binaries of dce1050 and efa92482 each made three banks, of 1,000, 30,000 and 200,000 rows, with keyed calls, a failover and an archive. All three nodes were killed with SIGKILL after further calls.
The new binary opened the folders and restored the archives, twice for each release. Each world had its old state hash and sampled rows, and repeated keys ran nothing.
These runs took few snapshots or none, so snapshots rest on `tests/old-data`. The path from d455708 has only the unit tests of its last restore step.

The seven tests named `growth` passed six times each, under load.
`./x demo --seconds 15` worked, with 500 players and about 3,100 actions a second.

A first recording of 0.2.0, of 3.3 MB, opened on real nodes, and its archive replayed. But one node took the directory's last snapshot at the very end of its log,
so `verify` found the folder sound and had no later hashes to compare, which the test of folders requires. The recorder now ends with a start that takes few snapshots, and its recording passes.
