# K13. A tie went to a copy that would not stand

**How it showed.** Seed 31008997: `recover --accept-loss` did nothing, however often it was run.

**Cause.** Of equal logs only the lowest node's could stand, and that was a former voter which could not reach the others.

**Fix.** A copy whose own obstacle is an absent node wins no tie, in the survey or among the voters.

**Test.** `forced::a_tie_does_not_go_to_a_former_voter_that_will_not_stand`, in the replication scenarios.

**Cost.** None.
