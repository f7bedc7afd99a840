# Proof at a snapshot's own position

This follows [Lending only what is proven](proven-snapshots.md).

## The problem

A snapshot counted as proven once the copy that wrote it agreed with a majority at that position *or any later one*. We knew that a later write could
hide an error, and had argued that it did no lasting harm, since a replay from that snapshot would come right at the same write. Time travel would
show the wrong state in between, and that was listed as a known bug. The simulator had the argument built in: it accepted a snapshot that "comes right as the
rest of the log is replayed", and took the product's own report for which were proven.

Two seeds in 1,890,000 broke the argument. At `d455708`, with each proof printed:

| Seed | Wrong steps, near position | The snapshot | Proven by the round at |
|---|---|---|---|
| 26062333 | 598 and 612 | 608, with another hash than the second copy's at 608 | 612 |
| 26063192 | 25 and 36 | 34 | 42 |

In both the copy went wrong once before the snapshot and once after, and then agreed with the others. The second error had cancelled the first. A replay does
not repeat the second, so the snapshot never comes right. One was archived, and a log was trimmed for the other.

## The rule

*A snapshot is proven only by a majority's hashes at its own position.* Hashes are compared only at rounds, and not every round gets a majority, since a
copy that lags attests only its latest. These were weighed, and only the last was built.

1. **Write first, then ask for that round to be attested.** Every copy would owe its word on old rounds, and a peer that had restarted could not give it.
   A snapshot of 14 GB might be written and never be proven.
2. **Chain each hash to the one before,** so that later agreement does cover the past. The chain would be part of the state and of every format.
3. **Prove first, then write.** While a snapshot is wanted, the executor freezes the world at each round, which copies no rows, and hands over the first
   frozen state that a majority bears out. It keeps at most 16. Nothing is added to the log or to the messages.

So a file never becomes right after the fact. One that was written on a copy's own word stays unproven, and another follows it. Time travel in a data folder starts
only from proven ones.

**A wrong guess.** We first had every snapshot wait for a majority, unless a stopped peer was asking. A test on real processes then hung: a lone copy had lost its
packs, wrote nothing, and had no state after its restart. A copy with no snapshot at all now writes an unproven one at once.

The simulator now compares each proven manifest with its own replay at that position, and counts the attestations in the log for itself. It no longer lets a
borrower be wrong for a while.

## A manifest that outlived its pack

In seed 30058222 a copy could not read its proven snapshot at entry 117, replayed its log, and wrote entry 117 again. Tidying kept every manifest under that
entry's name, but only the packs of the one in memory. The node died before the new proof had replaced the old manifest.

Removing the old manifest as well would race with the job that records the proof under the same name. Putting a checksum in the name would mean that an entry no longer names a
snapshot, in the listing, in loans and in the archive. Instead tidying reads the manifests that it leaves: *a pack stays while any manifest on the disk names it.*

## Scrubbing

A busy world replaces its snapshot every few minutes and reads each back. An idle world's was never read until it was needed. Now each copy reads one piece at a time,
spread evenly over an hour, which is 4 MB a second for 14 GB, and compares the manifest too. Damage is mended from memory and not from a peer, since the copy has the state.
We did not bypass the page cache, which the file seam has no way to ask for.

The simulator flips a bit in a snapshot once everything else has healed. Its first check took "no proven snapshot on the disk" for "mended", and ended three seeds in 600 between the
removal of the damaged files and the writing of the new. Its second ended one seed in 6,000 while a copy that had moved away still had the damaged files. It now waits for a proven
snapshot that loads, or for the copy to be gone.

The new seeds also found an old bug (174). A copy that had slept through a move voted for the joiner, and then never asked it for a snapshot, because it looked for the primary
only among the members that it knew of.

| Planted bug | Seeds to catch it |
|---|---|
| `prove-by-later-round`, the old rule | 2 |
| `lend-unproven-snapshot` | 3 (it had been 9) |
| `never-scrub-snapshots` | 45 |
