# WEAK-7. The state of a voter that no other can check is trusted

**Open,** for a mistake that the voter repeats. That has no fix. It was found by reading the guarantees.

**How it showed.** Two copies stop at a poison input. The third runs it, wrongly. The two take its snapshot, and then all three agree on the wrong row.

**What was mended.** We had argued that such a copy has no one to compare with. A second reader answered that it can replay its own log, and was right. A copy may even have got past the input *because* it had gone wrong.
So if no second copy has borne it out two seconds after a peer asked for its state, it now drops that state, runs the log again from its last proven snapshot, and lends only the result. Views are loaded again.

That second run was not compared with the first, so a fault during it spread instead, as another reader found. Now a copy lends only a state that two of its runs have reached (`crates/node/src/state/replays.rs`).
The first run fixes an entry. Each replay pauses there, and is saved and lent only if its hashes repeat those of an earlier run. Otherwise the copy reports `rebuilding` and runs again, and stops at the usual limit of 16 rebuilds.

Comparing with the copy's own attestations in the log would have needed no pause. But the inputs between the last round and the snapshot would have run only once, and nothing would be lent while no round could be logged.

A last voter that has a proven snapshot never needed this: a newcomer takes that snapshot, and runs the log itself.

**Why the rest stays.**

- A faulty binary or a stuck bit gives the same wrong state at every replay. No other machine can run the input, so nothing can tell that state from a right one. To wait for a second copy would break the promise that a fixed binary on one voter is enough.
- A last voter whose proven snapshot is lost, with none in the archive, has nothing to replay from. Its rows are checked against their hashes as they are saved, and that is all that can be done.

If the snapshot of the compared state cannot be written or is damaged, the next is of a later state, whose last inputs have run once. Spreading a mistake then takes that fault as well.

**Tests.** `divergence::a_passing_mistake_of_the_one_copy_that_can_run_an_input_does_not_spread`, and `a_mistake_in_the_replay_of_…`, on real nodes. The second was seen to fail without the comparison. Their twin for `a_lasting_mistake` is expected to fail.

**Cost.** Such a world has its other copies back two seconds and one replay later, or two after a passing fault, and does not serve during the replay. If the fault is in timing, the replay may stop at the input too.
