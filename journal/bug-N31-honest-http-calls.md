# N31. Honest guests who play over HTTP are throttled

**How it showed.** 5,000 guests who each make six HTTP calls a second are refused after about a minute. Under revision 4 their receipts had room.

**Cause.** Every HTTP call leaves a receipt of 140 bytes for ten minutes, which at that rate comes to 2.5 GB on each copy. [S17](bug-S17-room-for-keyed-receipts.md)
cut the guests' room to 256 MiB, and the whole room holds about 20,000 calls a second.

**Still open.** A world cannot tell those guests from one caller with 5,000 identities, so to give the room back would let anyone take gigabytes in each world again,
which was worse. The fix to try is a short life for the receipt of a call that has no `Idempotency-Key`, since only its own gateway can repeat it. That takes a
second count of the time served, and would not help callers who do send keys.

**Test.** `five_thousand_guests_can_make_six_calls_a_second_for_a_receipts_lifetime`, in `world/src/keys.rs`, is expected to fail.
