# Gathering paused for 10 s after an invitation that had worked

**Found by** the simulator: `lead_keeps_changing`, seed 3, once another change had reshuffled it.

**How it showed.** 20 s after the last failover, one of a world's four players was still on a replica. So that replica could not stand by.

**Cause.** Each invitation that moves no one doubles the pause, up to 10 s. Players who had to stay had made it that long. The pause was chosen as an invitation left, so it was also served after the first that worked, and only two players are invited at a time.

**Fix.** The long pause holds only while the count of players elsewhere stays the same (`node/src/copy/spread.rs`).

**Test.** That scenario failed in 1 seed of 24, and then in none of 60. Its usual four seeds show the bug only by chance.
