# B8407. A C# game that made a match lost its timestamps and its way to refresh a token

**Found by** the outside test of clients at 2f4e801e.

**How it showed.** In the match, `Clock.UpdatedAt` was null, and a revoked token closed the client for good.

**Cause.** `Matches.Create` copied the options one by one, and three were missing from its list.

**Fix.** It copies the whole object, and replaces the world and the nodes. The other clients return only those two.

**Test.** `tests/matches/Match.cs` compares every option by reflection.

**Cost.** None.
