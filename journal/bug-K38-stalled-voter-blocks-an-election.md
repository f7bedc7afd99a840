# K38. A voter with a stalled or full disk kept the other two from electing a primary

**How it showed.** In the simulator two sound voters had no primary for 20 s, through twelve epochs.

**Cause.** A pre-vote needs no flush. So the stalled voter gave one to the voter with the shorter log, and could never give the vote itself. Each new epoch
then restarted the wait of the only voter that could win.

**Fix.** A copy whose disk has stalled answers no pre-vote. That only withholds an answer, as a lost message would, so no quorum rule changes.

**Test.** `elections::a_stalled_voter_does_not_help_a_stale_one_to_keep_the_best_log_from_standing`, which was an expected failure.

**Cost.** An election that needs the stalled voter begins only once its disk has recovered. It could not have ended before.
