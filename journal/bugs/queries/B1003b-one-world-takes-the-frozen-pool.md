# B1003b. One world's readers could get another's large reads refused

**Found by** the outside check of memory and access, which read the fix for [B1003](B1003-waiting-queries-pin-the-world.md).

**How it showed.** In a unit test, once one world's readers had taken all they could, another world was granted two views of a hundred.

**Cause.** The pool for old rows had one bound for all players together.

**Fix.** A world's executor, and each of its lanes, may hold half of what the others leave, or three quarters for an administrator.

**Test.** `frozen_views::tests::one_worlds_readers_leave_room_for_anothers`.

**Cost.** The players of several worlds can now take most of the pool, where they had half. One world's reports have three quarters, where they had all.
