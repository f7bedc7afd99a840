# B4911. A drill of every world fails on a sound archive if it takes over 30 s beside play

**Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 was not tried, since its drill skips the joint step ([B2023](B2023-drill-skips-joint-step.md)).

**How it showed.** Two worlds trade twice a second, and a third between them in the alphabet takes a minute to replay. `restore --all --dry-run --jobs 1` fails for all three, saying that one would lose 66 s of play. By reasoning, so does any busy fleet whose replays take over 30 s with the default eight jobs. The manual advises that drill every night.

**Cause, as read.** Each world's end is read when its turn comes, so beside play the ends are as far apart as the replays are long. `make_consistent` takes that for the archive's lag.

**No fix was tried at first.** All the ends could be read before the first replay. By reading, `--at '1m ago'` avoids it.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. Every archive's end is fixed before any world is replayed. Listing 20,000 worlds takes time too, so the heartbeats are read again afterwards, and as much as they have gone on is added to the limit on going back.

**Test.** In `crates/past/tests/stories/restores`: `requests::a_drill_passes_however_long_play_goes_on_while_it_reads_the_archive`, which fails without the rule `Drift`. The script showed the bug at f116f0ee, and no longer does.

**Cost.** The heartbeats are read twice.
