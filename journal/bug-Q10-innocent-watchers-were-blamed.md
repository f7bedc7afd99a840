# Q10. Guests had everyone who watched a leaderboard disconnected

**How it showed.** Six guests held 1,024 small idle queries each. Ten honest players then had their leaderboard 16% of the time.

**The cause.** Blame went by feed. The guests used up the ration between them, but the honest feed was the costliest single one.

**The fix.** A feed's cost is shared among its watchers, and added up by address and then by player (`live/watchers.rs`). A feed is given up on only if all who watch it are among the costliest, so watching
the leaderboard too does not bring it down. The same goes for a batch that yields too many bytes. At least a quarter of the cost is shed each time, so a decoy does not shield the rest.

**The test.** `a_guest_who_spreads_idle_work_thinly_is_blamed_and_not_the_one_costliest_query` in `tenants/watching.rs`, and `idle_work_that_is_spread_over_queries_or_over_guests_is_still_blamed_on_them` in `blame.rs`.

**What it cost.** Each feed keeps a list of its watchers. Guests who are each cheaper than an honest player, and who share that player's address or come through a trusted proxy, cannot be told from a crowd.

**On a second reading.** 33 guests whose queries each used up a ration on another row of one batch had everyone closed. Such a batch now first closes the players whose queries *could* cost much, so
it takes thousands of light ones. The test is `guests_who_take_turns_to_use_up_a_ration_in_one_batch_do_not_have_everyone_closed`. The cheap guests remain a known issue.
