# N22. A cluster that one node founded never gets more voters

**This is open, and no fix has been tried.**

**How it showed.** One node founded a cluster, and two joined. A world that was made afterwards had one voter, so its acknowledged writes were on one disk.

**Cause.** The number of founders is the number of voters, for good.

**A fix to try.** Let the steward add seats, by the joint change that already fills a third seat, until there are three. It touches the quorums, so it needs the model.

**Test.** `tests/known-bugs/promises/one_founder_never_grows.py`, which is expected to fail.
