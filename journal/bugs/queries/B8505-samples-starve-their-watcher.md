# B8505. A player whose `EVERY` query spent their allowance could not change their view

**Found by** the outside test of queries at 2f4e801e.

**How it showed.** A player watched a `GROUP BY` over 100,000 rows, every 100 ms. Each move to the next chunk was `throttled` again after its `retry_after_ms`, for 21 to 45 s, while samples kept coming.

**Cause.** A sample tried again every 50 ms, and a player was told to come 50 ms after the allowance returned. So a sample had nearly always just spent it.

**Fix.** The last two seconds of the five that a player may run ahead are a reserve. A sample that finds the debt there may take only half of what returns. The guests of an address have such a reserve too.

The same player now made 90 moves in 45 s and was never throttled, with 292 samples.

**Other ways,** judged by reasoning. If samples never touched the reserve, a player who kept asking would get none. If they were always held to a part of the rate, every costly sample would slow down, even for a player who asks nothing.

**Cost.** Samples keep their rate, and their first burst is two seconds shorter.

**Test.** `samples_and_what_a_player_asks_never_starve_each_other`, in `actor/src/read_limiter.rs`.
