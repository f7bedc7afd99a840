# The simulator

## The problem

Ten promises have to hold through crashes, cuts and bad disks, in interleavings that a test on real
processes meets once a month. The node was written as three actors without I/O so that this could be
done. What was left to decide was what to compare it with, and how to know that the comparison can fail.

## One history, replayed twice

The log fixes the order, so there is nothing to search for, as a linearizability checker would. The
simulator watches entries being handed to executors and replays each once through a fresh copy of the
shipped world, and once through a plain model. The first gives the hashes that every copy must match.
The second shares no code with it, and must agree input by input.

The model cannot know metered work, and a tick stops firing timers when it has done enough. So it is
told how many fired, and checks the rest. The other ways, not built, were to keep workloads too light to
matter, which fails one seed in many for no reason, or to have the model guess and backtrack.

A studio's module has no model. Its transactions are run again alone, in the same place in the pipeline,
so every other check applies unchanged.

## Looking at the disks

Recovering three disks each time that anything leaves a node would cost far more than the run. So a
ledger follows what each log says it has synced, and every exit is checked against that. The ledger is
in turn checked against the disks, at each restart and at one exit in 300. A log that skips its sync is
caught by the first seed.

## Checking the cause, not waiting for the effect

A forgotten vote does harm only if the voter restarts between two candidates of one epoch. Instead of
waiting for that, each election is checked for a majority of votes that are on disk, and the first seed
catches it. Likewise a manifest published before its packs escaped 1,500 seeds, because the node copes
by loading an older one. With a fuse that burns only at folder syncs, and a look at every snapshot after
it blows, it took 303.

The two bugs that need three things at once were the hardest. `lend-unproven-snapshot` and
`stay-with-stalled-source` both escaped 1,380 seeds. They were caught at 1,062 and 811 after adding long
absences, a wipe as the storm ends, and a misstep on cue when a trim leaves a voter behind. After the next
reshuffle the first escaped 6,000, so that had been luck. It now has a check on its cause (a sound voter
takes only a snapshot that some copy has reported as borne out), which took 442.

## A planted bug that stopped being one

`trust-old-acknowledgements` had the primary keep a restarted peer's progress. It was caught at seed 298,
by liveness. After read copies got a handshake of their own, it escaped more than 3,000. By reading, the
reset is now a second line of defence: a voter that lost entries fetches them before it rejoins, and a
read copy is dismissed and admitted again, which `trust-dropped-copy` covers. So the plant was removed
and the reset kept. That is an argument, and no run proves it.

## Seeds do not keep

I had expected a failed seed to be a regression test. It is not: any change to a message, a setting or
the list of faults changes the whole run. Seed 727 stopped showing its bug within minutes, before the fix
was written. The list is still run, but what keeps watch is the bug, planted again. Three failures (72,
336, 454) were reshuffled away before they were read. Note the commit with the seed.

## Speed

On a busy 32-core machine, one thread, 150 seeds each, in a release build:

| Workload | Simulated seconds in a second |
|---|---|
| The fastest of the three | 252 |
| The other two | 140 and 140 |

That includes compiling the modules. 20,000 mixed seeds, with debug assertions, took 254 s on 12 threads:
0.12 core-seconds each, and 100 simulated seconds in a core-second. The profile is flat. The plain model
is the limit on size: it copies a table for each write, so worlds must stay at a few hundred rows.

The first 40 seeds gave one trace hash in the debug, release and planted builds.
