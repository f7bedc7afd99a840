# KN-4. One run gave twenty wrong views

**Open.** They have still not been reproduced. [The earlier attempts](../../runs/promise-check-at-20722a13.md#the-twenty-wrong-views) found timers that fired early, which would explain them, and which are mended.

The generated tests of live queries now also make rankings that test the columns which they sort by. That found [B509](B509-ranking-under-a-rule.md).

The launch night was run twice more on e74c00ea, scaled down: 100 worlds and 1,171 players for two minutes, with one core for each node, on a machine that builds had overloaded. Every player's whole view was checked.
Players lost their nodes about 3,000 times in each run, and the longest wait was over 24 s. No reply, view or total was wrong.

    reprise-bench launch-night --worlds 100 --load 0.1 --seconds 120 --node-cores 1 --threads 3 --check-one-in 1 --seed 3 --runs 2
