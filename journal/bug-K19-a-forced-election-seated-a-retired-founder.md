# K19. A forced election seated a retired founder, and left out a real voter

**How it showed.** Seeds 41506438 and 50057292.

**Cause.** The seats were ranked by who claimed a vote in a ping, as a wiped founder does for ever, or by a listing that was behind.

**Fix.** They are ranked by the directory's row only if that is no older than the candidate's own configuration, and never by pings.

**Test.** None of its own: those seeds now play differently. The simulator's check that found it is unchanged.

**Cost.** None.
