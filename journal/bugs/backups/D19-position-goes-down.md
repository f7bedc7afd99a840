# D19. A restored world's position and time could go down

**How it showed.** A world was restored while the calendars were an hour ahead, and again after they were put right. Its position fell, and its time went
back an hour. Also found as P5.

**Cause.** A restored world leapt to its own time, and nothing told it of the old world's.

**Fix.** A new step, `Restoration::Carry`, brings the old state's position and time. The new world goes on from that time at least, and 2²⁶ positions
further, for what the archive lacked. It also begins beyond any deleted world of its name ([C1](../clients/C1-old-session-in-a-new-world.md)). Both numbers
are the caller's word, and are believed only up to 2⁵². The owner's position is believed half as far again. [N13](../fleet/N13-claimed-position.md) says what becomes of a claim beyond that.

The simulator bounded a restored world's time by its own voters' calendars. It now allows the bound of the world that it came from too.

**Test.** `clocks::a_restore_takes_neither_the_position_nor_the_time_back_with_the_calendars`, and
`restoring::a_world_that_began_beyond_a_tenants_furthest_leap_is_restored_further_still`.

**Cost.** One more step in a restore. A world whose time was wrong keeps that time in its restores, and is reined in slowly like any other.
