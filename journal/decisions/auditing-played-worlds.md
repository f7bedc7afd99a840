# A played world is audited every few seconds

## The problem

A bit that flips in a row which no one writes changes no hash that copies compare. Only the audit finds it, and that ran every five minutes whatever the
world's size. In a small world the wrong row was still served after 30 s. The aim is 30 s for a played world of under 1 GB.

## What a pass costs

`cargo run -p reprise-store --example measure -- store ROWS ROW_BYTES rising` now times one. These are from the development profile (`opt-level = 1`), on a
32-core machine with a load of 75, so a release build should do better. The table has only its primary key.

| Rows | Size | One pass |
|---|---|---|
| 5,000,000 of 200 bytes | 1 GB | 1.39 s |
| 31,000,000 of 32 bytes | 1 GB | 1.40 s |

A pass rests for as long as it works, so it takes about 3 s for a GB, and more with each index. It runs on the jobs' threads, on a frozen view.
A flip just behind the pass is found by the next, so the longest wait is the interval and one pass.

## The options

The costs are worked out from the figures above.

| Option | Longest wait at 1 GB | Cost for each copy |
|---|---|---|
| Every 300 s, as before | 303 s | 0.5% of a core for each GB |
| Every 15 s, for every world | 18 s | 9% for each GB, and for every idle world too. A world of 32 GB would be audited without a pause |
| Every 25 s while played | 28 s | 6% for each GB. Two indexes or a busy machine miss the aim |
| Check each row as it is read | None | A stored checksum for each row or leaf, and a hash on the path of every action. Not built |
| **Every 10 to 15 s while played, and for each GiB beyond the first** | **18 s** | **11% of a core for each GB, and no more than that for any world of up to 24 GB. An idle world costs what it did** |

The last was built. A pass may be five times as slow as was measured before the aim is missed. A world is *played* while it has a session attached, and for
five minutes after a write or an up-to-date read through this copy. A world that wakes from idleness is audited at once. The interval is drawn for each pass, so that
worlds which started together fall out of step.

## On real nodes

Each pass also hashes the module, starts the view actors' mirrors again and checks the live queries' plans, and while its view is held the first write to a
leaf copies it. So a second reading measured whole nodes. Each row compares this build with one whose played worlds wait 300 s. Both were development builds,
and ran at the same time on three nodes each, on a 32-core machine with a load of about 65. There was one run of each.

| Load | Every 300 s | Every 10 to 15 s |
|---|---|---|
| `busy-world`, 1,000 players over 1 GB, for 50 s: cores of all three nodes | 2.49 | 2.67 |
| The same: memory of all three | 5.38 GB | 5.48 GB |
| The same: the world's thread, for each action | 38.1 µs | 37.7 µs |
| The same: replies at p50, p99 and p99.9 | 24, 142 and 354 ms | 24, 142 and 295 ms |
| 200 quiet worlds of 100 kB, each lately written: share of a core on each node, in two spans of 30 s | 3.7% and 3.9% | 5.3% and 5.4% |

So a copy of a busy world of 1 GB pays about 6% of a core, and a pass over a small world costs about 1 ms. The latencies are those of the overloaded machine,
which would hide an effect of a few milliseconds. That still needs a quiet machine and a release build.

A world of 2,000,000 rows of 500 bytes, with one more index, had a bit of that index flipped on each of three nodes. They found it after 13.0, 14.6 and 15.4 s,
and rebuilt. With no other work, each of those nodes used 8% of a core.

A world that has no player and no write, and is read only with `freshness=local`, did not count as played. Every world that is awake [now does](../bugs/storage/WEAK-6-corrupt-memory-answers-wrongly.md).

## What checks it

The scenario `flipped_in_a_played_world` has the intervals that ship, and requires the flip to be found in 30 s. The planted bug is `audit-played-worlds-seldom`.
On real nodes, `a_flipped_bit_in_a_cold_row_of_a_played_world_is_caught_and_healed` found its flip after 12.7 s. With the old interval it fails, after waiting for two minutes.
