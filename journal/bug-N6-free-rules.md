# N6. A costly rule is tried for nothing on hidden rows that are looked up

**How it showed.** By reading Q2's fix. If a game's own rule has a pattern, or tests a column that follows a list, a query for a thousand keys of long hidden rows reads them all, and counts as a thousand short ones.

**The cause.** A lookup must cost the same whether or not a hidden row is there, so the rule's work on that row cannot be charged. A join does it only once for each row.

**The fix.** None yet. Charging each lookup for the longest row that there could be would refuse honest joins.

**What was tried.** That work was given a budget of its own, and was charged to the player's allowance beyond 128 rows. It was undone, since a refusal or a throttle then showed that a long hidden row
was there, and [SQL.md](../docs/SQL.md#who-sees-what) promises that it costs what a missing one does. Only moving such a read to a job shows it too, as a player may have four jobs and is refused a fifth.
What is left to try is to send every read under such a rule to a job, whatever it finds. There it can be stopped, and has only its party's share of the threads (S16), but honest reads would wait for one too.

**The test.** `execution/n6_free_rule.py` in `tests/known-bugs`, which is expected to fail.
