# U10. `end_sessions` spared a session that had been offline for five seconds

**How it showed.** A device that had been put out came back, resumed its session, and ran its queued calls.

**Cause.** Only the sessions whose player was still present were ended.

**Fix.** From revision 5, the player's absent sessions are removed too. `disconnect` does not run for them again.

**Test.** `ending_a_players_sessions_ends_one_that_the_game_has_seen_leave`, in the world's `payroll.rs`. The simulator's model has the rule too.

**Cost.** Nothing.
