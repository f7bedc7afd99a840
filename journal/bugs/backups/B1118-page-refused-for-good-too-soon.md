# B1118. A page of history was refused for good while the node's peers were out of reach

**Found by** a second reader, who saw that [N99](N99-page-before-a-wrong-step.md)'s test retried over the very refusal that was that bug.

**Cause.** A node whose replay goes wrong asks the other voters for the page. If none could be reached, or each was busy, it answered 400, as if they had refused too. The test had to retry for that reason.

**Fix.** It answers 503, with its own reason, unless some other voter has given a final answer or there is none to ask.

**Test.** `poisoned_past::a_page_of_history_that_ends_just_before_a_wrong_step_is_given` now takes the first final answer. It then kills both peers and expects 503, which failed without the fix.

**Cost.** A caller that repeats on 503 has the page replayed each time. That is reasoned.
