# A match whose template is lent by a corrupt copy is refused as too large

**Open.** **Found by** seed 950005471 of 2f98b0dfc.

**How it showed.** A bit had flipped in the module of one copy, which we infer to be the one that lent the template. The new match refused the first step of its filling, since the module was not valid, and so all the rest. The operator was told `too_large`, of a template of a few bytes.

**Cause.** A primary that has logged every step and finds the match unopened takes the reason to be its quota (`Filling::Refused`). It does not look at what the step was answered.

**Why it is left.** No wrong state was opened, and the primary asks another voter later. It needs corrupted memory, whose wrong answers are [known](../storage/WEAK-6-corrupt-memory-answers-wrongly.md). The fix is to carry the step's refusal to the caller, as a passing one unless it is about room.

**Test.** None. The simulator's check on refusals was left as strict as it was, so a fresh seed can still fail this way.
