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

## What was not measured

Each pass also hashes the module, starts the view actors' mirrors again and checks the live queries' plans, and while its view is held the first write to a
leaf copies it. All that now happens 24 times as often. A world of 50 MB holds its view for about 1% of the time. The effect on the latency of a busy world
needs a quiet machine and a release build, and has not been timed.

## What checks it

The scenario `flipped_in_a_played_world` has the intervals that ship, and requires the flip to be found in 30 s. The planted bug is `audit-played-worlds-seldom`.
