# N6. A costly rule is tried for nothing on hidden rows that are looked up

**How it showed.** By reading Q2's fix. If a game's own rule has a pattern, or tests a column that follows a list, a query for a thousand keys of long hidden rows reads them all, and counts as a thousand short ones.

**The cause.** A lookup must cost the same whether or not a hidden row is there, so the rule's work on that row cannot be charged. A join does it only once for each row.

**The fix.** None yet. Charging each lookup for the longest row that there could be would refuse honest joins. A query that can be stopped or moved aside (S16) would bound the harm.

**The test.** None: only the time shows it.
