# D18. Calendars that were ahead for a moment deleted the week's backups

**How it showed.** With the calendars a month ahead, the next snapshot removed a position that was seconds old. Also found as P12.

**Cause.** Retention was counted in the world's time, which steps forward to a wrong calendar.

**Fix.** A snapshot must be old by the store's own dates too. A folder on the node's own machine shares its calendar, so the world's time is also counted with care:
the longest wait between two snapshots does not count, and no other counts for more than a quarter of the retention. One leap then expires nothing, whatever the store.

**Test.** `archiving::calendars_that_leap_ahead_again_and_again_expire_nothing`, and the tests in `archive/src/retention.rs`.

**Cost.** One more snapshot is kept, and at least six. If the store's calendar is wrong along with the nodes', each further leap within one retention can cost a quarter of it.
