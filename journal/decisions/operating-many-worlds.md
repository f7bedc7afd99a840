# Publishing to many worlds, and restarting beside them

## The problem

By estimate, a module took 3.5 hours to reach 20,000 worlds, and 36 nodes took 20 minutes to restart. The targets are 10 minutes and 5. Both times were waits of our own making, and not work.

| Step | Where the time went |
|---|---|
| Plans | They were asked for one at a time, each on a new connection |
| Stages | 16 worlds for each soak of 10 s |
| Soaks | Each world was asked six questions or more every second. A node takes 50 new connections a second from an address that it does not trust |
| Readiness | A node woke its sleeping copies at 50 a second, which is 33 s for 1,667 |

## A publish

Stages grow fourfold, so 20,000 worlds take eight, with seven soaks. Plans and upgrades each begin at most 100 worlds a second and 32 at once, so a slow cluster sets the pace itself. A world counts once it has switched.

A large stage must not mean a large loss. So its worlds soak while the rest are published to, looks go before publishes, and the first error stops the stage where it is. That goes for the last stage too, which used to be unwatched.
With one bad world in 10,000, the schedule's test stops within 150 more. A world in play is looked at each second, as before. In a large stage an idle one is looked at twice.
The command keeps its connections, but only for requests that may be repeated, since a kept connection can close just as it is used.

| Option | Verdict |
|---|---|
| A sleeper upgrades when it next wakes | The command would report worlds that have not switched, and a migration could fail months later with a player waiting. Not built |
| Plan only the first world of each module | A plan also depends on a world's revision and retired names, and no sleeping copy remembers its module. Not built |
| A rollout that the directory runs | A new kind of replicated state. The command remembers nothing, and is simply run again |

The command is no part of a node, so its schedule is a pure type with a clock of its own in its tests (`cli/src/publish/schedule.rs`).

## Readiness

A copy that starts asleep now reads its snapshot against the checksums, and asks the primary for the commit index. It is ready if the snapshot would load and no entry up to that index needs running. A node begins 2,000 such jobs a second, and has eight at most under way.
One that fails the check is left to its turn to wake, which mends it, and the node is not ready until then. Copies still wake for upkeep at 50 a second, but nothing waits for that.

| Option | Verdict |
|---|---|
| Wake faster | A waking copy starts a round, which wakes the other two. A zone's restart would load every world three times within seconds |
| Be ready at once, and check later | The next node might be the only one with a sound snapshot |
| Read the snapshot, and ask no one | A copy that had missed inputs while it was down would pass |

The check does not compile the module or recompute the rows' hashes, as waking does. Those were checked when the snapshot was written and read back, and the checksums show that it has not changed.

`reprise node zones` shows, for each zone, what would be left without a majority of voters on ready nodes elsewhere. That covers two voters in one zone, a world with only two seats, and a zone that has yet to catch up.

## Figures

Twelve nodes in three zones ran on 32 cores with 6,687 worlds, so each had the 1,667 copies of the full fleet. That is **a third of the full size**, and one run. Twenty worlds had a player, and the rest slept. No acknowledged write was missing.

| | Before | After |
|---|---|---|
| A zone is stopped and started, until it is ready | 34.5 s | 2.2 and 2.2 s; 2.7 s with its marks removed, as after a reboot |
| The longest call meanwhile | 59 ms | 134 ms |
| A module reaches every world, with the defaults | 70 minutes, by its stages | 205 s |
| The longest call meanwhile | | 68 ms |

So 36 nodes would take under two minutes one at a time, and about ten seconds by zones, beside what the machines themselves need.

The rollout's 205 s are 67 of plans, 67 of upgrades and 70 of soaks, which is the least that its pace allows. The fleet used 3.4 cores, of which about 0.5 are idle cost by estimate, so a world costs about 90 ms on its three copies, with its two wakings and its new snapshot.
At that pace 20,000 worlds take 470 s, which was not run. `--rate` trades that against the processors that players need.
These worlds slept after 2 s. With the default of five minutes, a rollout leaves them all awake for a while, as far as memory allows.

`launch-night` reports `rollout_s` for its own requests, without plans or soaks.

## Checks

`node_restarts_beside_many_sleepers` requires that a node is ready before it has woken every copy, and that one without snapshots is not. The test on real nodes that removes one world's packs passes unchanged.

## A second reading

**`reprise node zones` passed a zone that was about to get a world's second seat,** as when a node in another zone is being drained. It counted only the present voters. It now supposes that each joiner in the zone takes the seat of a voter elsewhere.
That also refuses during a move inside the zone, since the list does not say who leaves. A move of the directory's own seats, and one that is ordered after the answer, are still not seen.

Left: readiness no longer shows that a *new binary* can load a sleeping world. One that could not would be found by its turn to wake, up to half a minute after a node with 1,667 copies has said that it is ready. We know of no such binary.
