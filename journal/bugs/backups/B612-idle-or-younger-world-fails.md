# B612. `restore --all --at TIME` failed if any world was idle, or was younger

**Found by** the outside test of the operator's tools.

**How it showed.** "The recording ends before that time", and no world that trades was restored.

**Cause.** That of [B607](B607-joint-restore-settles-for-less.md). The set of worlds was also today's, and not that time's.

**Fix.** Heartbeats vouch for an idle world. A younger one is left out, and one that was deleted later is restored.

**Test.** `restore_plans::a_time_gives_the_worlds_of_that_time_whether_they_were_idle_or_have_come_or_gone_since`.

**Cost.** See B607. A time after the nodes' last heartbeats is still refused.
