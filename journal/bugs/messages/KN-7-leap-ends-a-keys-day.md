# KN-7. An administrator's plain key ran twice after the world's time stepped ahead

**Found by** the check of the promises at revision 6, in which 125 calls did so.

**Cause.** A receipt's first ten minutes are counted in service, but its further day was counted in the world's time. One step of a day ended it.

**Fix.** From revision 7, no gap between two ticks counts for more than an hour, and the day is an hour longer. The world keeps the sum of what it has left out in a row among the receipts, so no new input was needed. Each step after the first can still take an hour.

**Other ways,** not built. Marks of service for a whole day would keep every idle world logging for that day. Dropping plain keys only for want of room would hold up to 64 MiB in each small world for good.

**Test.** `late_retries::a_leap_of_the_worlds_time_leaves_an_administrators_key_its_day`. The simulator's model has the rule.

**Cost.** A world that seldom ticks remembers keys for longer than a day, within the same room.
