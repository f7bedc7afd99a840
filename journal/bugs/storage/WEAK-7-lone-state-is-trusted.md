# WEAK-7. The state of a voter that no other can check is trusted

**Open,** for a mistake that the voter repeats. That has no fix. It was found by reading the guarantees.

**How it showed.** Two copies stop at a poison input. The third runs it, wrongly. The two take its snapshot, and then all three agree on the wrong row.

**What was mended.** We had argued that such a copy has no one to compare with. A second reader answered that it can replay its own log, and was right. A copy may even have got past the input *because* it had gone wrong.
So if no second copy has borne it out two seconds after a peer asked for its state, it now drops that state, runs the log again from its last proven snapshot, and lends only the result. Views are loaded again.

A last voter that has a proven snapshot never needed this: a newcomer takes that snapshot, and runs the log itself.

**Why the rest stays.**

- A faulty binary or a stuck bit gives the same wrong state at every replay. No other machine can run the input, so nothing can tell that state from a right one. To wait for a second copy would break the promise that a fixed binary on one voter is enough.
- A last voter whose proven snapshot is lost, with none in the archive, has nothing to replay from. Its rows are checked against their hashes as they are saved, and that is all that can be done.

The second run is not compared with the first, so a new fault during that run would spread too.

**Tests.** `divergence::a_passing_mistake_of_the_one_copy_that_can_run_an_input_does_not_spread`, on real nodes. Its twin for `a_lasting_mistake` is expected to fail.

**Cost.** Such a world has its other copies back two seconds and one replay later, and does not serve during the replay. If the fault is in timing, the replay may stop at the input too.

A second reader, who judged from this page alone, could not refute its argument.
