# Seed 40017471. A new world's time was thrown ahead by one wrong calendar

**Found by** a sweep of fresh seeds.

**How it showed.** A node that was 23 hours ahead led a world with no transaction yet, while its only other voter was down. The world began 23 hours ahead.

**Cause.** `start_clock` took the median of the calendars within reach, without the majority that any other step needs.

**Fix.** A new world logs nothing until it has a majority's calendars. Two wrong ones still decide ([KN-6](KN-6-clocks-ahead-at-the-start.md)).

**Test.** `a_new_world_does_not_begin_by_the_calendar_of_a_primary_that_is_alone`, a unit test. The seed was of another build, and was not run again.

**Cost.** None: such a world could not serve.
