# The log: one flush a commit, and proof that nothing is forgotten

Every action waits for two flushes of at least 2 ms each, so the log's first job is to add no third.
Its second is harder: an old copy of a data folder passes every checksum, and a node that trusts one
can help to elect a primary that lacks acknowledged writes. The bytes are in `docs/internals/formats.md`.

## Safety comes from the mark, not from reading the tail

We began by asking how to tell a torn tail from damage. For the last flush it cannot be done: a
synced frame with a flipped bit looks just like a frame that was never synced. So we stopped relying
on it. A log is trusted only if a mark in shared memory names its last durable frame. Anything else,
a reboot included, makes every world suspect. Telling tears from damage then only decides what the
operator is told and whether evidence is kept.

A count of frames would not do as the mark, since an old copy that has been written to can reach the
same count. Each frame's checksum covers the one before, so 16 bytes name a whole history. The same
chain finds a missing segment and keeps a stale frame from being read after a second crash.

The first plan named the mark after the data folder's path. That has a hole: move a node to a new
folder, and the mark left behind vouches for the old folder for ever. It is named after the node.

## A full disk must open

Doubt has to be durable before the mark is renewed, and that seemed to need a write, and so a reserve
file to delete when the disk is full. It does not. Erasing the mark *is* a record of doubt: until a
frame that says "suspect" is synced, every start doubts again. Likewise a frame that did not fit is
kept as bytes and tried again at the same offset, so there is nothing to truncate.

## What a roll costs

Creating a file needs a sync of the folder, a second flush. We create 16 empty files at a time, so a
roll usually costs nothing, and there is one extra flush for each GiB of log.

Two things were measured with a small C program, on ext4 on a 32-core virtual machine, three runs each:

| | p50 | p99 |
|---|---|---|
| Append 4 kB and `fdatasync` | 181 to 184 µs | 258 to 314 µs |
| Overwrite 4 kB of a filled file and `fdatasync` | 84 to 109 µs | 136 to 174 µs |

Recycling filled segments would save 0.1 ms here, which vanishes under the 2 ms that we plan for, and
it would leave old frames behind every tail. We append. On a disk where the file system's journal
costs a second real flush, this is the first thing to measure again.

| Removing a 64 MiB segment | Time on the caller's thread |
|---|---|
| `unlink` | 14 to 17 ms |
| `unlink` while the file is held open | 15 to 22 µs, and 15 to 20 ms in the later `close` |

That was the surprise: deleting a segment cost seven flushes' time, and creating one cost one. The
real folder now holds the file open, unlinks it, and leaves the `close` to an idle thread. That
still held up every flush on the disk, so the thread now [frees it gradually](large-worlds.md#what-stalled-play-through-snapshots).

## Idle worlds

A world that logged ten entries last week would pin every segment since. Each segment therefore starts
with a summary of every world, so that only entries pin anything, and at each roll the log picks the
run of oldest segments that frees at least four times what it must copy. Those entries ride along
with the next commits, a piece at a time, and need no flush of their own.

Rewriting a whole world in one record was simpler, but a large idle world would stall a commit.

## After damage

(This, and erasing the mark, have since been [replaced](damage.md).)

Cutting the log at the damage sounds right, but older segments may already have been removed on the
strength of records after it, so the prefix is not a state that ever existed. We keep the part that
leads to the head instead. Each world has its newest vote, and its entries up to the first lost one.

## Checks

A property test runs random records, writes and syncs against a plain model, on a disk that fills up,
dies at any step, forgets dirty pages after a failed sync, and tears and reorders at a power cut.
Another flips one bit anywhere. Both passed 5,000 cases at their first run, which proves little by
itself, so we switched on `skip-log-sync`, `skip-folder-sync` and `trust-any-disk` in turn. Both tests
caught all three within their usual 256 cases.
