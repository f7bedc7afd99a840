# B4904. `restore --all --at` fails for a time before an accepted loss

**Found by** an outside check of restores. 495c5681 has it too.

**How it showed.** A world took a snapshot, lost two disks, and went on after `recover --accept-loss`. A later `restore --all --at` to a time before that snapshot failed for it and its peers: "the recording goes back only to position 10". Each needed its `--life`.

**Cause.** `find_among` tries only a world's last life, which begins at a snapshot.

**The attempt.** A patch tried the same world's earlier lives when the time is before the last one's start. It takes one only if that reaches the time, even with `--assume-idle`, since the world went on elsewhere.
The finder's script fails without it and passes with it, in one run each. It was not landed, since there was no time for a test in CI or for a run of the other restores' tests. Its note still names the last life, and a later step would look for the restored position in that life.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. The planner reads a life from every era that it has, by time, by position, when it takes a world back, and when it reads what a restore undoes. An earlier era must reach the time. The record has only a nonce and a position, since no two eras give one position different states. The patch is no longer needed.

**Test.** In `crates/past/tests/stories/restores`: `eras::a_time_before_an_accepted_loss_is_in_the_earlier_era` and three more beside it, which all fail if only the last era is read. The script showed the bug at f116f0ee, and no longer does.

**Cost.** One listing for each further era.
