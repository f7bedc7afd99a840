# Tests on real processes

`crates/cli/tests/cluster` starts real nodes and reaches them through the Rust client, HTTP, the
command line and bare sockets. The simulator tries far more schedules. These are for what it cannot
see: the shell, and what a person is told.

## Passing on a busy machine

They were written on 32 cores with a load average of 60 to 200, where any node can lose its role at any
moment. So the rig repeats what is refused for the time being, with the same key, and waits on conditions.
Load (`Crowd`) is the exception: it repeats nothing, and a refused call fails the test. That is what
"a hand-over fails no call" needs, and it is how two of the three bugs below were found.

To show that something does not happen takes a window. With stalled disks it lasts until every node has
given up on an HTTP call; with an old disk, two seconds. A slow machine makes such a test weaker, and
never makes it fail.

The first 60 tests took 47 s on the whole machine, and 448 s pinned to two of its busy cores.

## What they found

- **One full disk refused calls that the world could take.** A node said `disk_full` as soon as its own
  disk was, before it had sent its clients elsewhere. Nodes now tell each other, and refuse when too few
  voters have room. That also gives a clear error on the one node that still has some.
- **An idle world said that it was overloaded.** Copies that had been slow over one compile, or over a
  replay, counted as a lagging majority, and were believed for 160 ms after they had caught up. Six tests
  failed on the day that rule arrived. Calls are now refused only for a backlog of new entries.
- **A damaged manifest was passed over in silence.** The copy repaired itself, and no one heard of the disk.

## Where a test was wrong

- The test with both replicas stalled freed one, and then waited for a player who was bound to the
  other. It now checks that one replica is enough for an answer, and then frees the second.
- One expected every node to exit cleanly at `cluster down`, which kills after half a second. That was
  a timing in disguise.

## Can they fail?

Twelve of the simulator's planted bugs were switched on in the real binary, one at a time
(`REPRISE_PLANTED=NAME cargo test -p reprise-cli --features reprise-types/planted --test cluster`). Each
failed the test that is meant for it:

| Test | Bugs |
|---|---|
| Stalled flushes | `answer-before-primary-flush`, `ack-before-replica-flush` |
| Old and empty disks | `trust-any-disk`, `suspect-asks-one-peer` |
| Killing the primary | `lose-receipt`, `retry-as-new-call`, `timer-fires-twice` |
| Runaways | `skip-memory-reset`, `skip-counter-undo`, `keep-failed-events` |
| Views | `ignore-visibility-rule`, `join-misses-other-side` |

## Not real

A power cut here is three kills, erased marks, and log tails that are torn where they are known not to
have been flushed. A full disk is `ENOSPC` from a preloaded `pwrite`.
