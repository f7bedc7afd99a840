# B4911. A drill of every world fails on a sound archive if it takes over 30 s beside play

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 was not tried, since its drill skips the joint step ([B2023](B2023-drill-skips-joint-step.md)).

**How it shows.** Two worlds trade twice a second, and a third between them in the alphabet takes a minute to replay. `restore --all --dry-run --jobs 1` fails for all three, saying that one would lose 66 s of play. By reasoning, so does any busy fleet whose replays take over 30 s with the default eight jobs. The manual advises that drill every night.

**Cause, as read.** Each world's end is read when its turn comes, so beside play the ends are as far apart as the replays are long. `make_consistent` takes that for the archive's lag.

**No fix was tried.** All the ends could be read before the first replay. By reading, `--at '1m ago'` avoids it.

**Test.** `operator-1/b4911_drill_beside_play.py` in `tests/known-bugs` is expected to show it.
