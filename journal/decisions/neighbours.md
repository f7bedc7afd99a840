# Neighbours, and idle worlds

## The problem

A node of the fleet holds a hundred copies. They share its executor threads, its job threads and its memory, and reading the
shell showed that nothing kept one world from taking all of any of them.

## Threads

An executor kept its thread until its inbox was empty, which can be 4,096 entries. With more worlds behind than threads, a quiet
world would wait out one of those backlogs. A turn now ends after 1 ms. We did not put quiet worlds first, since enough of them would then
starve a busy one.

Jobs shared one queue, and one world may put 256 queries in it. Taking next the job whose world has the fewest running looked
fair, and is not: once each thread has a different heavy world, that world's own next job is always first in line. Instead each world may
have only so many jobs in the queue, one fewer than there are threads, and the rest wait in a lane of its own.

Neither change has been timed against the old way. A test shows that a world whose jobs are all stuck holds up no other.

## The quota

The verdict must be the same on every copy, so it counts packed rows and not memory, and the number comes through the log. The check is at the
end of a transaction and not at each write, so a reducer that moves a row succeeds whichever half it does first. It adds up the
transaction's own changes, and looks at the tables only if they come to growth.

The first version treated timers like calls. But a timer is consumed even if it fails, and a Lanternfall offer is a timer that holds an item: at the
quota, items could vanish. Exempting timers would let one that repeats grow for ever, so they and `disconnect` get an eighth more.

In the simulator the owner now and then sets a quota within a few hundred bytes of the world's size, and the model works out each verdict
for itself. It was reached in 71 seeds of 1,000, and `refuse-deletes-over-quota` is caught in 24. Seven failed at first, because the model applied
the quota to migrations and the world does not. That stands: an upgrade that ran out of room half way would help no one.

## Idle worlds

We expected to have to shed buffers and instances, and measured first. Three nodes were given 10 Lanternfall worlds and then 300 more, each with a
small map. This is one node, in a development build on a busy machine:

| | 10 copies | 310 copies | For each |
|---|---|---|---|
| Resident memory | 771 MB | 897 MB | 0.42 MB |
| A core's time, in % | 1.15 | 1.62 | 0.0016 |
| Wake-ups a second | 191 | 250 | |

That is a fifth of the 2 MB that is allowed and a twelfth of the 0.02%, so nothing was changed. The memory is coarse, since the heap is made ready in steps of
32 MB, and gives nothing back for five minutes. So is `./x bench fleet`'s at a small scale: over 30 copies it said 1.15 MB and 0.024%.

These worlds had never been busy. One that has keeps [its recent changes](../runs/real-fleets.md#four-gigabytes-for-300-mb-of-rows), and its log since its last snapshot.

## The rules in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

| One world | Is kept from the others on its node by |
|---|---|
| Is busy, or loops | Turns of about 1 ms on the executors' threads, and on the view actors'. A turn ends with an entry, which takes no more calls once their budgets come to 128 ms |
| Has a turn that overruns, by a long budget, by work that is slower than it is metered, or by waiting for its module | After 5 to 10 ms, if another world is waiting, a new thread is started in its place. After a second, on Linux, the old one gets a lower priority. The directory has a thread of its own |
| Changes many bytes in one entry | Its changes are handed on after every 4 MiB, between calls and between timers, and it waits there for its view actors. One call can change about a byte for each nanosecond of its budget |
| Runs many queries, or loads or writes a snapshot | A lane of its own for such jobs, which never has every thread |
| Grows | Its quota |
| Is given a module that is costly to compile | [A process of its own](../../docs/reference/limits.md#compiling) for the compiler |
| Is deleted in the middle of a call, or while its first module is compiled | No further call begins. The present one is interrupted within about 0.1 s, or as soon as an import returns, as is the wait for a compiler |
| Meets a poison input | [Stopping alone](../../docs/operate/recovery.md#a-poison-input). An abort does take the process down, twice |

**The quota** is 32 GB unless the nodes have another `--world-quota-mb`, or the operator has [granted](../../docs/operate/security.md#ceilings-and-quotas)
another. It counts rows as they are packed, and the entries of indexes beyond their first MiB, so every copy gives the same verdict. Memory is
more than that: see [what to allow](../../docs/operate/operations.md), and the [shares](../../docs/reference/limits.md#shares-of-memory) for sessions and receipts. A transaction that leaves the world larger than it found it, and over its quota, is rolled back and fails as
`OutOfMemory`, with a message that names the quota. Deletes, and anything else that frees as much as it takes, always work, and a timer has freed the row that it consumed. Timers and
`disconnect`, which no one can retry, may go an eighth over. The quota never refuses an upgrade that leaves the world no larger. One that would take it past the quota is refused, as is a restore or an import.

**Quotas may add up to more than a node has.** Its worlds together may use 75% of its `--memory-mb`, counted as quotas are, with their [indexes of visible rows](../../docs/guide/sql.md#who-sees-what). Once one is sixteen times as large as what is left of that, on any node that holds it, may vote and is
within reach, its primary logs a *cap* at its present size, or at 1 MiB. So the largest stop first. A cap acts as a quota does, with a message that a node is nearly full, and is lifted when there is room again.
The tables and indexes that an upgrade makes beside the old ones count too, and each of its steps says how much is left for them, or 1 MiB. One that needs more waits for a second, has its room counted again, and fails if it is still short. That changes nothing.
What copies take beside their rows counts towards the 75% as well, beyond a node's first 128 MiB of it: 2 MiB each, their recent changes, and five times those again, up to 12 MiB, for buffers.
A node that has reached the 75% with some of that is given no new world, and a world is not created unless three nodes have room for it, in as many zones as it would otherwise have.
A node that joined with `--reader` or `--every-world` stops no world, so give it the memory for all that it holds.

Worlds with the same module share its compiled code and its prepared memory.


### Compiling

A node compiles each module in a child process of its own binary, and loads only code that the child has made and
prepared. A module that is offered for a publish, a plan or a restore is refused with `bad_module` if it passes a bound.
The node remembers that for a while, so a retry costs nothing.

| Bound | |
|---|---|
| Processor time, over four threads | 20 s. Lanternfall takes 0.5 s |
| Memory | 1 GiB, on Linux. Leave room for four compilers beside the node |
| Machine code | 64 MiB |
| Offered modules that are compiled at once | Two on a node, and one for each token. Tokens take turns |
| Modules from logs and snapshots that are compiled at once | Two more, in the order in which they are wanted |
| Compiled modules that no world uses | 128, and 128 MiB, beside the latest |
| Spare instances, which each reserve 8 GiB of addresses | 256 on a node |

Time and memory differ between machines, so they never decide an outcome. Once a module is in a world's log, each copy
compiles it with eight times those bounds, and a copy that still fails stops.
