# The promise check at ad61fbfd

The checker wrote none of the code. It ran the fault test in all six kinds, with and without forced batching, and a recorder of its own, which caught all seven errors that were planted in its records.
That recorder checks items across worlds, SQL writes, HTTP calls, webhooks, resumed views, forwarding, matches, timers in sleeping worlds, reboots beside an absent voter, the change feed and `restore --all`.
All were debug builds, with at most 85 s of load on six nodes.

| Commits | Fault tests | Records | What broke |
|---|---|---|---|
| aad25fa8, 008931d5, and sleep before it was merged | 9 | 7 | Nothing |
| 68209f9b, 3b9e1e6c | 12 | 5 | [An accepted loss in a world that had slept](../decisions/sleep.md#an-accepted-loss-in-a-world-that-had-slept), three times |
| a95cbd55 | 12 | 4 | [A match that was announced too soon](../decisions/matches.md#a-match-that-was-announced-too-soon), once |
| 98084361, with the first of those mended | 5, its three seeds among them | 2 | Nothing |
| ad61fbfd | 2 | 1 | Nothing |

LIVE-1 covers less than it did: a world now waits if a voter dies while another is still unseated.

Three more runs failed by the check's own fault. A time limit stopped the nodes in one, whose seed held when it was repeated. One was given outdated modules, and one asked efa92482 for routes that it lacks.

**Not checked:** full disks; corrupted memory or snapshots; the scheduler's shares and overload (LIVE-17 to 19); that any view was really merged; the loss of a zone; TLS, JWTs, rotation and most other promises of security;
PostgreSQL's protocol, the C# client, S3, time travel and the tools; matches with connected players or secrets.
