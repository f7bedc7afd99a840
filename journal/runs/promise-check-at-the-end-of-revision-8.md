# The promise check at the end of revision 8

No acknowledged call was lost or doubled, and no client was shown a wrong row. **One promise was broken:** a silent voter kept its seat while a survivor stuttered (LIVE-23). That is fixed.

**Liveness is not shown for every kind.** On the final code, `--operator` missed one deadline and `--fleet` missed in both of its runs. The records point to starved cores, and no run on a quiet machine has confirmed that.

The checker wrote none of the code, and proposed LIVE-23's fix. Up to five runs shared twelve cores with builds and other tests, at loads of 100 to 330. The host took a fifth to a half of those cores' time.
The binaries had no LTO or profile.

| Build | Has the product code of |
|---|---|
| A | d9791c7b4 |
| Final | cd89f78cc, which adds 723b4bf08 and LIVE-23's fix. Its fault test is A's, whose code is the same |

## The seat that was kept

The TypeScript players of [the last check](promise-check-with-workers-and-cells.md) were given one more fault. A voter goes silent, and another then loses power for up to 12 s.
On A, the second such fault of seed 109001 stopped both worlds until the first machine was back, since it still had its seats. The script had waited 6 s. It was changed to wait for the seats, and they were still there after 40 s.

A wrong guess was that the order of the faults mattered. Without players, the same order freed each seat in 2.4 to 3.4 s.
The cause is that a primary wanted both survivors to be *willing to lead*, and since ec7de1c31 a node that stutters stays unwilling. In a directed test, one survivor was paused for 70 ms in each 90:

| Build | The seat goes, in calm | And beside a stutter |
|---|---|---|
| f116f0ee, the last release | 2.7 s | 3.2 s |
| 94ea0e5d | 2.7 s | Not in 15 s, and then 16 s after the stutter ended |
| A | 2.8 s | Not in 15 s, and then 15 s after it ended |
| Final | 2.6 s | 4.1 s |

Each is one run. In an earlier trial on starved cores, A also took 27 s with no pause of ours. With [the fix](../decisions/slow-nodes.md), seed 109001 freed the seats in 2.0 to 3.4 s, three times of three. The worlds served 1.4 to 3.2 s after each reboot, and every player had a commit at most 3.9 s later.

## The fault test

Each ran for 60 or 70 s. Every check of safety held in all of them.

| Build | Kind | Seed | Calls | Episodes | Longest wait | Verdict |
|---|---|---|---|---|---|---|
| A | Plain | 109002 | 180,820 | 3 | 11.6 s | Held |
| A | `--machines` | 109003 | 268,364 | 4 | 26.3 s | **Liveness** (1) |
| A | `--operator --matches` | 109005 | 237,065 | 2 | 26.3 s | **Liveness** (2) |
| A | `--fleet` | 109006 | 266,786 | 1 | 34.4 s | **Liveness** (4) |
| Final | Plain | 109102 | 208,450 | 9 | 5.9 s | Held |
| Final | `--machines` | 109103 | 254,887 | 3 | 27.6 s | Held |
| Final | `--lives` | 109107 | 3,742 | 4 | 10.3 s | Held |
| Final | `--only squeeze` | 109108 | 188,042 | 6 | 11.2 s | Held |
| Final | `--operator --matches` | 109105 | 219,334 | 3 | 22.1 s | **Liveness** (3) |
| Final | `--fleet` | 109106 | 358,315 | 3 | 35.2 s | **Liveness** (4) |
| Final | The same with `--rate 1000`, to find the cause | 109106 | 63,254 | 1 | 30.2 s | **Liveness** (4) |

1. With one disk full, the probe did not get a commit from all four worlds in 10 s. The three busy ones committed in every two seconds of that time. Each node had logged overload over a hundred times before the fault.
2. After all were killed, the two that came back took 11 s to serve their worlds, and 10 are allowed.
3. With one node cut off, the other two were overloaded and lost each other for a moment. The elections left one world without a commit for about 4 s, and the probe ran out of time.
4. The probe that waits for a fleet's copies makes at least 96 requests, one after another. A request for a status took about 0.25 s in these runs, against 0.08 in the plain one, so the probe alone needs some 23 of its 30 s.
   It took 19 s after mere failovers. In the first two, the node that had been rolled back took 12 and 7 s to start, and had its seats 3 and 2 s later.
   The test then closed its clients at once, and its check of the protocol counted their 169 and 191 open calls as unknown.

Overload was the first guess for (4), and the slower run refutes it: its nodes were seldom overloaded, and their last change of role came about 10 s after the mending. Whether the test's process or the nodes made those requests slow was not found out, and the last release was not run alike.

## The recorders

| Build | Scene | Seed | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| A | `skirmish.py`, three nodes, reboots beside a dead node | 109001 | 2,971 | 2 | **LIVE-23** |
| A | The same, waiting for the seats | 109001 | 3,450 | 2 | **LIVE-23** |
| Final | The same | 109001 | 4,026 | 4 | Held |
| Final | `skirmish.py`, three nodes, its usual faults | 109104 | 2,925 | 8 | Held |
| A | `storm.py`, four nodes, `heavy sleep archive` | 109012 | 2,825 | 4 | Held |
| Final | The same | 109112 | 4,571 | 4 | Held |
| A | `post.py`, four nodes | 109011 | 5,070 | 8 | Held |
| Final | `restore_histories.py`, `busy cut lag kills` | 109121, 109122 | 107 coins | 6 restores, 4 refusals, 2 kills | Held |

`skirmish.py` was a copy with other queries, which is not kept. Eight had `EVERY`: one that all may share, and others that reach a hidden table by `IN`, `NOT EXISTS`, a total, a nested subquery or an alias, or that name `:caller` in a subquery. Three were limits that only exclude values.
On the final code, all 9,386 samples were exact for their own player, and 6,109 of them would have been wrong for the next player. None of 103 was stale at the end.

In the first run one of those queries compared two types, and so eleven players' subscriptions were rightly refused. That run says nothing of views.
Two runs on four nodes had no verdict, one of each build: before any fault, a player's first connection gave up, on a lagging copy and on a slow sign-in. Compiling the TypeScript engine is the likely cause.
Six more runs were stopped early, most while they built their modules.

**The checks can fail.** `skirmish.py` caught all 14 spoilt copies of its record, and `post.py` all 9. The fault test's record was not spoilt here.

## The verdicts, on the final code

| Promise | Examined in the fault test's first six runs | Verdict |
|---|---|---|
| 1, durable before visible | 11,139 | Held |
| 2, nothing lost | 2,222,568 | Held |
| 3, serial | 3,510,779 | Held |
| 4, copies agree | 19,154 | Held |
| 5, positions rise | 303,703 | Held |
| 6, one primary | 14,761 | Held |
| 7, no trace | 2,335,490 | Held |
| 8, run once | 1,066,213 | Held |
| 9, views exact | 1,315,491 | Held |
| 10, catching up first | 1,066 | Held |
| ORD-6 and ORD-7, order and fresh reads | 1,178,524 and 70,562 | Held |
| VIEW-6, events | 302,313 | Held |
| TIME-4 and TIME-9, timers and presence | 99,385 and 1,705 | Held |
| OUT-1, messages | 12,456 | Held |
| BAK-1, restores | 227 | Held |
| FLT-17 and FLT-19, matches and sleep | 126 and 42 | Held |
| SEC-10, revoked tokens | 211 | Held |
| LIVE-14, no crash | 41,970 | Held |
| VIEW-23, VIEW-25, SEC-2, TIME-17, RUN-13, LIVE-23, BAK-26, BAK-27 | By the recorders | Held |
| LIVE-1 | | Missed once, in (3) |
| LIVE-2 | | Held on three and four nodes. Not shown on a fleet of six |

## The list

It has not changed since 94ea0e5d. Held hellos and the clients' search fall under RUN-13 and LIVE-23, shared samples under SEC-2 and VIEW-23, exclusions under VIEW-10, and an empty disk's calendar under TIME-15.
No id promises that a slow `EVERY` query gets its turn, that a tenant's false record cannot change what others get back, or that idle cores are used before watchers are slowed.
LIVE-23 does not say that both survivors must be able to write.

## Not covered

- Tenants' restore records, wrong clocks on an empty disk, and gateways' balance and idle cores. No run was set to batch, and none had 200 players on a node.
- The episodes that only `--machines` has, and a fleet's drains and replacements. The short runs were dealt none.
- A player who has spent the allowance for reading, and a client that knows only one node.
- Whether a hello was held, and the express path and shards, were not counted.
- `sleepers.py`, `moult.py`, an upgrade from the last release, the clients in C, C++ and C#, TLS, S3 and separate machines.
