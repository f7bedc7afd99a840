# N71. A running node's folder gave an old state for the latest

**How it showed.** The last 60 KB of a running node's log gave `EIO`. `reprise restore --data` succeeded, with 5 of 60 rows. With one bad sector in the middle, it said that the recording ended at position 0.

**Cause.** Damage was overlooked in any folder that was in use, since a log that is being written can seem torn.

**Fix.** A log that seems to have lost its end is read again, and after five tries the command fails with the damage (`server/src/verify.rs`). So it does if a hole leaves no state to begin from.
Likewise, a folder archive no longer leaves out of a listing what it cannot look at, which might be a world's latest life.

**Test.** `lives::a_running_nodes_log_whose_end_cannot_be_read_gives_no_earlier_state_for_the_latest`, and `a_life_that_cannot_be_looked_at_is_not_left_out_of_a_listing` in `server`.

**Cost.** Such a folder is refused for every world and position, as a stopped node's is. Another voter's will do.
