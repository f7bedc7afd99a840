# B1101. A player who resumed on a restarted node lost their account

**Found by** the simulator, and then shown on real nodes.

**How it showed.** Every call that read the account failed, and so did `disconnect`.

**Cause.** A copy that starts asleep takes clients before it has a module. Its gateway then sent no account, and the resume erased the session's.

**Fix.** A gateway with no module waits for its copy before it lets a signed-in player in. From revision 7, a resume that brings no account also leaves the session's alone.

**Test.** `accounts::a_session_that_resumes_without_an_account_keeps_its_own`. The gateway's wait has no test of its own.

**Cost.** One read for a signed-in player who wakes such a copy.
