# N103. The simulator blames a restore that is rightly refused after an accepted loss

**Open.** The fault is the check's. No wrong answer was given, and nothing was lost but what the operator gave up.

**How it showed.** At `b3cc7303`, seed 1200013420 broke `backups`: "a step of a restore fails: its hash came out as 15bc482a…, and not as 7c89ab75…".

**Cause.** Node 2 was paused while nodes 1 and 3 took the last four steps of rows, at positions 9 to 12. The new world then had the right hash, 7c89ab75….
Before the step that opens it had run, both lost their logs, which is beyond the fault model. The world stopped, and the operator accepted the loss.
It went on from node 2's position 8, whose hash is 15bc482a…. The last step, which had been waiting, then ran and was refused, so the world did not open with rows missing.

That is what the hash is for. But `Steps::on_answer` takes every refusal for a broken promise, unless a quota, a cap or an expired receipt explains it.

**Fix to try.** Have the simulator's operator do as a real one would: once a loss is accepted in the new world, begin the restore again with new keys, and require that it opens with the right hash.
Merely allowing the refusal would check less.

**Test.** `a_restore_that_lost_rows_to_an_accepted_loss_may_be_refused` is expected to fail. Its scenario failed in this way under each of 12 seeds, and under none of them when the third voter was not cut off.
