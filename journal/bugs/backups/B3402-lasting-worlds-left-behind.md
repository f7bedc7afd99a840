# B3402. After one world was restored first, `restore --all` left out every world that was tied to it

**Found by** the outside test of backups, restores and files.

**How it showed.** A hub's archive lacked its first message from a market. The hub was restored alone. `restore --all` then exited with 0, and listed the market and two of its remote peers as `left_behind`.

**Cause.** [B2801](B2801-undone-world-returns.md) took any world that had heard beyond a departure for an undone one, and [B3202](B3202-undone-world-still-returns.md) added all that had ever heard from it. Both were guesses at what the earlier restore had meant.

**Fix.** That restore now records its time, so only a world that began later is left behind. Every other goes back to agree with the departures, as it would have in one run, and its peers with it.
If that is beyond `--max-rollback`, the command fails. With `--accept-loss` they then keep their side.

**Test.** `restore_sequels::a_world_that_is_a_message_ahead_of_one_that_was_restored_first_goes_back_to_agree`.

**Cost.** A world that was given up by `--except` must be named there in later restores too. A message that was on its way to the world which was restored first ended as `Unknown`, until [B3806](B3806-second-step-loses-a-coin.md) was fixed.
