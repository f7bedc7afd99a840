# WEAK-5. `rewind --accept-loss` can undo acknowledged writes

**Open.** No fix exists. It was found by reading the guarantees, and a second reader could not refute the argument.

**How it shows.** A write is acknowledged. Every node then gets a binary that cannot replay it, and the operator rewinds with `--accept-loss`. The write is gone.

**Why it stays.** The state after an input can only be had by running it, or from a copy that has. If any copy within reach has, the others take its snapshot and no rewind is needed. Otherwise the world either waits for a fixed binary, or goes on without the input.
The command refuses the second unless it is given the flag. Nor can it tell whether anything was acknowledged, when the one copy that may have run the input cannot be asked.

**Test.** `poison::a_rewind_that_accepts_a_loss_keeps_every_acknowledged_write`, on real nodes.
