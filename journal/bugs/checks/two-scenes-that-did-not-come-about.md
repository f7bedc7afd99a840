# Two tests failed because their scenes did not come about

Both were found by the gate, after the work on the launch night's speed.

**`game_is_disputed_on_two_seats`, seed 2,** waited in vain for a dispute. It had a copy run 40 calls with a bit flipped, but in that seed's bank no call succeeded meanwhile, so no row went wrong. The commit before failed in the same way, in 1 seed of 100.
It now tries up to 400 times, and stops as before once the copy is wrong. The product has the same 30 s. It passes 100 seeds of 100, and a second reader agreed. It is still a matter of chance.

**`no_entry_is_run_from_an_archive_that_is_replaced_during_the_loan`** waited in vain for a copy to read one segment, [as it had once before](../../decisions/a-gate-that-refuses-only-broken-work.md). The copy's log shows that it made its snapshot again in 6 s, and so did not need that segment.
The code has two ways to that: a later snapshot in the archive, or another segment that ends at the same entry. The test now removes both before it begins, and asserts what it did. **The cause is not proven.** The archive was not kept, 27 more runs of the old test passed, and no second reader has seen the change.
