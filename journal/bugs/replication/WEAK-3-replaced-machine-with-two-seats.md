# WEAK-3. With two seats, a replaced machine that runs on and a wiped disk lose writes unnoticed

**Open.** An attempt failed, and no rule can close every case. [The model](../../decisions/modelling-replication.md) found it.

**How it shows.** A world has the seats a and b. A new machine takes a's name while the old one runs on, cut off. It commits a write with b. Then b is wiped, and meets the old machine. They go on without the write.
That is two harms, where the guarantees allow one.

**The attempt.** A second reader asked why those two could not wait for the third node, as they do in [B312](B312-image-with-two-seats.md). [We built that](WEAK-3-wait-for-the-third-node.patch), and the write was still lost.
The world had two seats because the third node was away. So that node has missed the write too, and has nothing to tell them when it returns. The rule also makes every wipe beside a dead machine need `node lost`.

**Why it stays.** The old a, the empty b and the returning c are just what they would be had a never been replaced. That run has one harm, and all three can talk, so it is owed progress. The later step therefore cannot be refused.
The earlier step, in which b goes on with an empty a, is to those two a single wipe, and every voter can talk, so it is owed progress as well (LIVE-1). It could be made to wait until a third node had recorded it,
but only by breaking that promise, and never in a cluster that has two nodes or has declared its third lost.

**Test.** `a_replaced_machine_and_an_empty_disk_lose_nothing_in_a_world_of_two_seats`, in `crates/replication/tests/scenarios/known_bugs.rs`.

A second reader, who judged from this page alone, could not refute its argument.
