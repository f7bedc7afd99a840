# K8-23. A world stays fenced for 30 s after `restore --replace` is interrupted

**Fixed for Ctrl-C and `SIGTERM`.** **Found by** the review of known faults at 2f4e801e, in [the design's own costs](../../decisions/restores-by-record.md#the-fence-of---replace).

**How it showed.** After Ctrl-C, the world's players waited for the fence's lease to end.

**Cause.** The fences were lifted only when the command's work returned.

**Fix.** While it holds fences, the command catches those two signals, lifts the fences, and then ends by the signal. A second signal ends it at once. That is safe at any moment, since the directory alone decides between a lifting and the record.

**Left.** After `SIGKILL` the lease still has to end. A world also stays fenced while the directory is down, since nothing else knows that no record has deleted it.

**Test.** `restore_checks::a_replacement_that_is_interrupted_lifts_its_fence`.
