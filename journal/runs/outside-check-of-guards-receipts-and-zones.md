# Outside check of closed worlds, receipts, repair and zones

A tester who wrote none of it read 995665087, and tried to break it on real nodes for about 25 minutes. The build was a debug one with that commit and some later work on connections and memory, on three busy cores. Controls ran on 2f4e801e.
Of 9491d3a78 only the changes to tests were read.

## Finds

**B9981. After `accept-clocks`, a world goes on logging days in the past, and its new timers fire early.** The fix of [B8202](../bugs/replication/B8202-wrong-clock-stops-idle-worlds.md) caused it. It breaks TIME-15, and takes a long outage and one wrong clock.

All three machines are off for three days. Two come back with the right time, which waits to be confirmed. The third has a dead battery, so its calendar settles. The operator runs `accept-clocks` after 80 s, and six seconds later a call sets a timer of an hour.
That call's time is three days behind, in every world of five runs. The timer fires after a minute, or after about 100 s in worlds whose lead moves meanwhile. At 2f4e801e the call has the right time (three runs), as it does if the third clock is right too.

After the node's minute, `stands_alone` in `Context::calendars_by` makes the slow calendar count as settled. `WorldClock::compare` then takes the clock for caught up. A stale clock would step to the median once the others had settled, but this one gives the slow calendar another minute.
Before the command all three nodes now take calls at the old time, and none refuses with the advice to run it. At 2f4e801e only the slow node took such calls, whose timers fired early too.
A calendar that reads less than the world's last entry is known to be wrong, so it should not stand alone. And one that stands alone could leave the clock stale.

**B9982. Receipts age while a world is closed, so a keyed call runs twice.** The fix of [B8201](../bugs/replication/B8201-outage-ages-receipts.md) missed it, and 2f4e801e has it too. It breaks RUN-2 and RUN-8, if a closing counts as an outage, which the manual does not say either way.

A world with no testers is closed for longer than a receipt lasts. A player retries a keyed call throughout, and gets 403. The first retry after `world open` runs it again, in both runs. With the nodes switched off for as long, it runs once.
`Service::takes_calls` does not know of a closing, so the primary takes its samples.

## What held

| Fix | What was run | Result |
|---|---|---|
| B9401 | Nine kinds of JWT and their passes, over HTTP and WebSockets, at a new node and one of 2f4e801e in one cluster | The new node shuts out default names. Testers and tokens that name the world get in, and open worlds admit whom they did. Passes work both ways, and an older node's pass still opens the world, as the page admits |
| B9406 | The first script, with the match asked for again while it filled | No token reached the reader |
| B8601 | 90 worlds under writes with `--moves-per-node 1`, and a drain 3 s after a node was killed, paused or lost | Repair and the drain ended in 16 to 24 s, with no confirmed write missing |
| | The loss, with three nodes of 2f4e801e, twice | One run took 16 s under a new controller. The other stood still for a minute and then ended. Its controller was not recorded, and was presumably an older node |
| B8201 | Both first scenes, with a tick of 100 ms and a failover afterwards | The call ran once |
| | Receipts of 20 s in idle, busy and ticking worlds, with a failover every 6 s | All were there after 14 s, and gone after 28 s, or 45 s with a call in two seconds |
| B8202 | The first scene with a dead node | All twelve worlds took calls |
| | Nine ticking worlds beside two clocks that were two days ahead. The right node then restarted, and the clocks were set | 923 confirmed calls ran once, at the right time. No timer fired early, and no lead bounced, nor did one when the right node's disk filled |
| B8604, B8905 | The first script of B8604; a full disk in another zone; a leaver that rebooted or was wiped while its joiner was dead; a mixed cluster | No restart that was allowed stopped a world |

## Leads

- `/v1/unready` names a copy without a vote only if the node is in the world's goal. So a wiped leaver counts as a ready voter until it has its seat back, and a joiner in another zone no longer hides that. The window was too short to hit with small worlds.
- A full disk shows in the probes only once a write has failed, which took 6 s here. Until then `node zones` allows another zone's restart.
- A joiner is found stuck only while its world serves. Moves of fenced or stopped worlds may therefore keep their budget.
- While a calendar stands alone, the restart of another unconfirmed node should make the third refuse its players for up to 8 s.
- An older node copies a JWT's world `?` into its pass. If that comes first, a new node takes the rest for defaults and shuts the player out of a closed world. No real token has such a name.
- Not run: B8601 at 900 worlds, a downgrade in place, receipts behind a fence, and a publish's count of clients on readers.

## Second reading of the tests

The existing tests are as strict as they were.

- In `zones.rs` the helpers were rewritten, and the assertions are unchanged. The joiner is now unready in one world and not in all. These older cases have no `leaving`, so they now test only the answer of an earlier release. A world's second seat in a zone with `leaving` is tested only for the directory.
- In `receipts.rs` each `Some(last)` became `Standing::Primary(last)`, and `None` became `Refusing`, with the same counts.
- The simulator's check of receipts keeps its requirement, and only remembers more. Its studio now marks `*` as the default, which opened no closed world before either.
- The replication scenarios' machine flushes on every turn as before, unless a test sets `flush_turns`. The other files only gain tests.

No new scenario has a lone settled calendar that is wrong, which is how B9981 passed.
