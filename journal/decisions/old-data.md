# Recorded data of released versions

**The problem.** Stored data must open in every later release, and old logs must replay to the same hashes. The only old files in the tests were one log
and one snapshot, which were read and never run. The tests of revisions ran today's binary under `--max-revision`, so a change to an old revision's rules
changed both sides of the comparison.

| Option | Why not, or what it cost |
|---|---|
| Build the old release in each test run | 2 min 37 s for a debug build, and it needs the history and an old toolchain |
| Record once, and commit the files (chosen) | About 0.5 MB a release. Zstd with a long window stores the three nodes' logs as little more than one. The replays take 1.4 s, and the test on real nodes 5 s |

**What went wrong on the way**
- The first recording had no snapshot: its world never came to 50 ms of replay. It is now recorded with 2 ms, and the test asserts that it has some.
- The first loop that ran out of budget got equally far under every revision, since its table had no index and its steps were coarse. So it could not have noticed a changed price.
  The script now bisects to the budget's edge, on a table with an index, and both neighbours are in the log. Moving revision 2's cheaper updates to revision 1 then fails the archive's replay at position 39.
  The data folders passed that change, since their logs are trimmed to a later snapshot. The archives have the whole log.
- `Past::state_at` starts from the newest snapshot, which would skip nearly everything. The test shows it one origin at a time.
- The nodes' calendars are set five years back, so that the world's time is in the past of every machine that runs the tests.

The first run found the `null` that a keyed retry gets when dce1050 ran the call and an upgrade followed (O1). The test allows it for those receipts only.
