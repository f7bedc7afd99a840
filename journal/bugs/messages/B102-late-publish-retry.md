# B102. After ten minutes, the retry of a publish that went live got 409

**Found by** the outside check of recorded histories.

**How it showed.** The same key got 200 for 600 s, and then `superseded`.

**Cause.** A publish's receipt was kept for a day, and the end of its upgrade for ten minutes.

**Fix.** From revision 7 the end is retained too. Where there is none, the answer is `unknown`, and no longer a refusal. That is still so for a world's first module once an upgrade has followed it.

**Test.** `late_retries::a_late_retry_of_a_publish_that_went_live_gets_its_first_outcome`.

**Cost.** A small receipt for a day for each upgrade.
