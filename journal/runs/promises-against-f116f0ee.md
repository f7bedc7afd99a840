# The promises, read against f116f0ee's

No promise may be weakened. So `guarantees.md` and `promises.md` at 94ea0e5d were compared with f116f0ee's, word by word. This is a reading, by one of those who changed them, and runs nothing.

**Four say less.** Each follows from a change that was asked for.

| Promise | What it now leaves out | Why |
|---|---|---|
| 9, of views | A query with `EVERY` | Such a query is new, and has VIEW-23 of its own. Every query that f116f0ee accepted has promise 9 as before |
| LIVE-4 | An election may take two seconds, if the dead machine's links were full | [A peer's time-out follows its link](../decisions/slow-or-dead.md) |
| LIVE-20 | A node that comes back empty gets no share while the network is full | [No one is invited then](../decisions/full-nodes.md) |
| BAK-15 | The archive of a match that was made at revision 8 is removed, once the retention has passed since its deletion | Thirty matches a second would leave 2.6 million folders a day |

Two new promises allow a delay that had not been written down. TIME-15 lets a world wait while its time is in doubt, and TIME-16 lets a timer be 40 ms late. TIME-2 names the first.
The table of exceptions gained rows for N46, N96, KN-8 and KN-17, which the README of f116f0ee already listed.

Every other change adds a promise or narrows an exception. A reading cannot show a promise that kept its words and stopped holding, as [LIVE-23 did](../decisions/slow-nodes.md#a-seat-beside-a-slow-node).
