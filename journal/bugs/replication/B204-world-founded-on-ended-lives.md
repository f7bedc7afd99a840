# B204. A world that was made during a reboot beside a dead machine never started

**Found by** the outside test of seats and storage.

**How it showed.** a was dead and had lost its seats. Worlds were created while b rebooted. They were listed and never started, and no node was ready again.

**Cause.** A world's first seats are the lives that were last sighted. The creation committed before b's new life was, so b had only a stand-in, which needs every founder.

**Fix.** From revision 7, a node that is down and has no seat in the directory starts without a seat, if two others remain. It stays in the goal, and is seated when it returns.

**Not chosen.** Leaving out every node that is down. A world that was made during a short restart would then have [B201](B201-returned-voter-has-no-seat.md).

**Test.** `reboots::a_world_that_is_made_during_a_reboot_beside_a_dead_machine_starts`.

**Cost.** Such a world has two seats until the third node is back.
