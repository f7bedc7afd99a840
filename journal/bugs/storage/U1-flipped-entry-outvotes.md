# U1. A bit that flipped in the primary's log changed an acknowledged payment on all three copies

**How it showed.** One replica was down. A bit flipped in an entry in the primary's memory after the other replica had it, and before the
primary had run it. The third came back, was sent the wrong entry, and the two outvoted the sound copy.

**Cause.** An entry had a checksum on disk and none in memory, and peers were sent it from memory.

**Fix.** `Group::propose` seals each entry: a mark, and a checksum of its contents and its epoch. The seal is part of the entry's bytes, so
it goes everywhere with them. It is checked whenever the log in memory gives an entry out, on arrival from a peer (which drops the message),
before and after the executor runs it, and in the finished frame before that is written. A process whose own entry fails exits. Older
entries have no seal and are taken on trust; four bytes of the mark would have to be spoiled for a new one to pass for such an entry. An
epoch's empty first entry has no seal either.

That left three ways round. An entry whose length fell to four bytes or fewer passed for one without a seal. A flip in a pointer could lead to
another entry, whose seal was sound: blind flips once had the archive given a wrong entry, most likely in this way. And an epoch was read without
the seal being looked at, by elections and by the archivist. So the log in memory notes each entry's index, epoch, length and checksum beside it,
and keeps its base twice.

**Test.** The scenario `flipped_entry`, the simulator's fault `EntryFlip`, `disk/tests/log/seals.rs` and `replication/tests/scenarios/flips.rs`. The planted bug `trust-any-entry`
takes the checks out.

**Cost.** 16 bytes an entry, on disk, between nodes and in the archive, where older releases cannot read it, and 56 in memory. An entry is hashed about eight
times on the primary and copied twice more, once on the disk's thread; this was not timed. One flipped entry restarts the whole node.

**The original case, run again.** The primary now exits where it stopped, so the script starts it again. All three copies then had the payment as it was made.
