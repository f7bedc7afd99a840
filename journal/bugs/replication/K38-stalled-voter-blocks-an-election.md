# K38. A voter with a stalled or full disk kept the other two from electing a primary

**How it showed.** In the simulator two sound voters had no primary for 20 s, through twelve epochs.

**Cause.** A pre-vote needs no flush. So the stalled voter gave one to the voter with the shorter log, and could never give the vote itself. Each new epoch
then restarted the wait of the only voter that could win.

**Fix.** A copy whose disk has stalled answers no pre-vote while its last epoch or vote is unflushed. That only withholds an answer, as a lost message would,
so no quorum rule changes.

The first fix withheld it whenever the disk had stalled. But a busy disk that is only slow counts as stalled for good: with flushes of 300 ms on one voter,
a world whose primary died had none 45 s later.

**Test.** `elections::a_stalled_voter_does_not_help_a_stale_one_to_keep_the_best_log_from_standing`, which was an expected failure, and
`a_voter_whose_disk_is_only_slow_helps_to_elect_a_primary`.

**Cost.** In an election that needs a very slow voter, each try waits for its flush. With flushes of 1.5 s, one run took 41 s to bring four worlds back, against 11 s before.
