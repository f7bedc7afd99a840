# N103. The simulator blames a restore that is rightly refused after an accepted loss

The fault is the check's. No wrong answer was given, and nothing was lost but what the operator gave up.

**How it showed.** At `b3cc7303`, seed 1200013420 broke `backups`: "a step of a restore fails: its hash came out as 15bc482a…, and not as 7c89ab75…".

**Cause.** Node 2 was paused while nodes 1 and 3 took the last four steps of rows, at positions 9 to 12. The new world then had the right hash, 7c89ab75….
Before the next step had run, both lost their logs, which is beyond the fault model. The world stopped, and the operator accepted the loss.
It went on from node 2's position 8, whose hash is 15bc482a…. The next step, which carries receipts and had been waiting, then ran and was refused, so the world did not open with rows missing.

That is what the hash is for. But `Steps::on_answer` took every refusal for a broken promise, unless a quota, a cap or an expired receipt explained it.

**Fix.** If a step is refused for its hash, and an accepted loss has really taken inputs from the new world, the simulator's operator begins the restore again with new keys.
It does so once. The run cannot end before that try has, and the world must open with the right hash, unless a quota, a cap or an expired receipt explains a refusal, as in any restore.
Other runs are as they were: seeds 0 to 39 have the same trace hash.

A first version looked only at the step that opens the world. It passed the scenario, and the seed still failed.

The same now holds if the loss took the step that begins the restore (KN-70), which `restore_loses_its_beginning` plays. No seed is known to do that.

**Test.** `a_restore_that_lost_rows_to_an_accepted_loss_is_refused_and_then_begun_again`, with a scenario for each of the two steps that check the hash. Both fail without the fix.
The seed no longer takes this path, so it was rerun at `b3cc7303` with the fix applied. It passes there, and fails if the second try leaves out a step of rows.

**Cost.** None to the product.
