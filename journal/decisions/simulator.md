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

## A planted bug that seemed to have stopped being one

`trust-old-acknowledgements` has the primary keep a restarted peer's progress. It was caught at seed 298,
by liveness, and after read copies got a handshake of their own it escaped 20,000. We argued that the
reset had become redundant, since a voter that lost entries fetches them before it rejoins, and took the
plant out. The argument was right about liveness and wrong about promise 1. A replica flushes an entry
and says so; it is wiped and returns; the primary meets the new process; and only then does the primary's
own flush end. With the bug, it commits an entry that it knows to be on one disk.

Two things hid that. The ledger counted every disk that had *ever* held an entry, and now strikes one off
once the primary has met its empty successor. And chance hardly lines up two stalled disks, a wipe and a
restart inside the few hundred milliseconds before the primary hands over, so that is now a plot
(`faults/plots.rs`): ordinary faults in a set order, drawn like any other.

That plot went nearly blind, to 2,445 seeds, once a wiped node had to flush the cluster's founding before its links opened: the plot stalls its disk first, and the ledger
strikes a disk off only when a link opens. The scenario `acknowledger_is_wiped` stalls it just after that flush, and catches the bug with its first seed.

A plant can also stop being the bug that it was meant to be. `lease-never-ends` kept a lease that had run out, and once the gateway woke for its oldest lease, it woke without pause
and the hunt never ended. It now renews leases without word from the directory. A second reader found that as strict: the check of revocation catches it.

| Planted bug | Seeds to catch it before | After | By |
|---|---|---|---|
| `trust-old-acknowledgements` | escaped 20,000 | 3 | That plot, and the stricter ledger |
| `serve-ahead-of-voters` | about 20,000 | 12 | An operator who tries the fix on a read copy first; and a check that some voter has run what a read copy shows |
| `condemn-by-majority` | about 3,500 | 10 | A check that every voter has stopped at an input before it is failed |

The slowest of the rest then took 152.

## Five paths that no seed had taken

| Path | Why never | Now | Seeds in 4,000 |
|---|---|---|---|
| A feed overruns | The limit was a constant, 512 MiB | It is in `Tuning`, and one seed in 27 draws it tiny. Planted: `hide-overrun` | 28 |
| The primary has no room | The least limit drawn was 512 KiB, for the sake of publishes | The least is twice the seed's own largest module | over 29 |
| Snapshots outlive their log | Damage took one file, and a log has several | A fault takes them all | 10 |
| A call after its player has left | It takes two nodes and a goodbye | A plot. Pausing the first node gave 2, as it woke with its links down and dropped the call; holding up only its gateways is better | 2 in 100 of `mischief` |
| A leaf splits in three | Long texts went only into appended rows | They also go inside structs, and each game favours a few reducers | 2 in 100 of `mischief` |

## A model for large tables

The model copied a table for each write and compared all of it, so a 1 ms timer that adds a row made a
run take minutes, and made-up timers had been held to 20 ms. Rows are now in pages that versions share,
and past 512 rows only what either side wrote is compared, with the count. The floor is gone. What stays
is that a world with one fast timer is given no second: fifty would be a million transactions, on each copy.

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
0.12 core-seconds each, and 100 simulated seconds in a core-second. The profile is flat.

Two seeds in five are now fleets of up to nine nodes, and half have an archive. Measured again in a release build, by
processor time, over 100 seeds each with compiling included, on a machine with more work than cores: `bank` 125,
`--module examples/bank` 111, `random` 90, `lanternfall` 76. So the figure of 100 holds only for the lightest.

The first 40 seeds gave one trace hash in the debug, release and planted builds.
