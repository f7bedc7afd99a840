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
