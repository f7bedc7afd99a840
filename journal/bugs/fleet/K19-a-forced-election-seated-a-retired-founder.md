# K19. A forced election seated a retired founder, and left out a real voter

**How it showed.** Seeds 41506438 and 50057292.

**Cause.** The seats were ranked by who claimed a vote in a ping, as a wiped founder does for ever, or by a listing that was behind.

**Fix.** They are ranked by the directory's row only if that is no older than the candidate's own configuration, and never by pings.

**Test.** `forced::a_wiped_founder_that_claims_a_vote_takes_no_voters_seat`, in the replication scenarios. A listing that is behind has none of its own. The
simulator's check that found both is unchanged.

**Cost.** None.
