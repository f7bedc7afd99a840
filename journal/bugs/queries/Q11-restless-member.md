# Q11. One restless member of a large group slowed the world, and had others disconnected

**How it showed.** One of a party of 1,000 left and joined 180 times a second. An honest call went from 4 ms to 118 ms, and 169 members were closed.

**The cause.** Each member has another query, so each change bound every member's feed again. Each built, hashed and compared the same 1,000 values, and was charged for that as idle work.

**The fix.** A feed keeps its query with the inner subqueries resolved, which is the same for all of a party (`live/kin.rs`). One of them is bound afresh, and those whose inner subqueries still stand take its
plain feed and its triggers. Work that serves eight or more is shared among them, and counts as updates, which close no one while the view actor keeps up.

**The test.** `a_restless_member_of_a_large_group_has_no_one_given_up_on` in `blame.rs`.

**What it cost.** Up to 2 KiB more for a feed with nested subqueries. The caller is still not charged for the views' work, which differs from copy to copy: LIMITS.md says what a player who changes thousands of rows a second can do.

**The original case, run again.** No member was closed, where dce1050 closed all 999 on the same busy machine. The median call took 57 to 74 ms while the view actor waited for a processor three times as long as it ran, and 23 ms once each node had its own share of them.
