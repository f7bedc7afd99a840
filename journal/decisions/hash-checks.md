# Comparing hashes through the log

## The problem

Replaying inputs is only as good as the determinism behind it. A copy that drifts must be caught
within a second or two, the report must say where, and nothing that it made may be trusted afterwards.
The same check has to work during a replay, when there may be no peer to ask.

## Options

1. **Send hashes beside the pings.** It costs no log, but each copy needs a window of its own recent
   hashes to compare a peer's with, a lagging copy is outside everyone's window, and a replay needs a
   second mechanism: hashes recorded somewhere.
2. **The primary puts its hash in each entry.** It has not run the entry yet, so it would be an older
   one's, and with only the primary's word a replica cannot tell which of them is wrong.
3. **Rounds in the log.** A `Round` marks a position. Each copy notes its hashes there and logs them.

## Decision

The third (`executor/checks.rs`); the others were not built. Every copy reads the same testimony and
so reaches the same verdict, whether it is live, lagging or offline. It costs four small records every
250 ms while a world is changing, and nothing while it is not. They take no position.

The attestations turned out to have a second use. They show how far each node's log has come, which
only the primary knew before. So every copy can keep the entries that a lagging peer still needs.

## A design that would have deadlocked

The first plan took snapshots only at a round, and only once a majority had agreed on it. That makes
every snapshot on disk trustworthy. But suppose that A is dead and C needs a snapshot from B. C has no
state, so it cannot attest, so B never gets its majority, so C never gets its snapshot.

So a snapshot can be taken at any entry and lent at once. It is only *trimming* that waits, for a
majority at that position or later. Until then the snapshot before it is kept too.

Lending at once turned out to spread a fault from one copy to a second. `simulator-bugs.md` has the
story, and `proven-snapshots.md` the rule that replaced it.

## Finding the first position

A round says that something differs within about 250 ms of play, which is 7,500 actions. Hashing the
whole state after every transaction would cost a pass over the tables each time. Instead each write
leaves a footprint: its position, its table, and 32 bits of a sum that the store keeps anyway. The odd
copy keeps its footprints, rebuilds, and compares them with those of the replay that the majority
bears out. It needs no peer and no protocol. If the fault repeats itself exactly, the report has the
tables and the range but not the position.

## Healing

The first remedy is the copy's own last agreed snapshot and its own log, which cures a flipped bit
without sending 20 GB. If that fails at the same place, the cause is in this node, and it waits for a
peer's snapshot from beyond that place. All the while it still logs and votes: its log is sound.
