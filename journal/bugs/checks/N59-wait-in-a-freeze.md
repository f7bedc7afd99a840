# N59. The simulator did not count a frozen node's wait for the directory

**How it showed.** In seeds 5002277 and 5002761, a revoked token was given a player's status too soon after it had asked.

**Cause.** The check was wrong. By [N24](../security/N24-revoke-returns-early.md), a node that has not heard of a revocation gives that status once it has waited for the directory in vain.
In both seeds every machine was frozen for over ten minutes while the request waited. The simulator skips those minutes: the machines' clocks leap, and its own does not. The check went by its own.

**Fix.** It goes by the steady clock of the node that was asked.

**Why it is as strict.** It still wants a node that had not heard when it was asked, and a status with nothing private in it. The wait must now be a whole fifth of the time-out. It was a sixth,
to allow for a clock that is 5% fast, so without a freeze more is asked than before.

**Test.** The scenario `frozen_under_a_revoked_token`.

**Cost.** None.
