# B1101. A player who resumed on a restarted node lost their account

**Found by** the simulator, and then shown on real nodes.

**How it showed.** Every call that read the account failed, and so did `disconnect`.

**Cause.** A copy that starts asleep takes clients before it has a module. Its gateway then sent no account, and the resume erased the session's.

**Fix.** A gateway with no module waits for its copy before it lets a signed-in player in. From revision 7, a resume that brings no account also leaves the session's alone.

**Test.** `accounts::a_session_that_resumes_without_an_account_keeps_its_own`. For the gateway's wait, the node's `greetings::a_signed_in_players_claim_waits_for_the_module_and_a_guests_does_not`, which fails without it. A test on real nodes was written first, and dropped since it passed without the fix: a copy that starts asleep soon wakes for its upkeep, before its node is ready.

**Cost.** One read for a signed-in player who wakes such a copy.
