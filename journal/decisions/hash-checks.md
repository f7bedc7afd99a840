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

## What is caught, in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

While a world is changing, its copies compare hashes through the log four times a second. These cover its state, and its *trace*:
a running hash of every write, event and result since it came to revision 5. The odd one out, even the primary, stops serving and rebuilds from its last agreed snapshot and its log:

    ERROR world 1: rebuilding: at position 3 this copy differs from the majority in table `note`; they last agreed at 2
    ERROR world 1: this copy first differed at position 3, in table `note`

It leaves `evidence-WORLD-N.txt` in its data folder. If the replay goes wrong at the same place, the
copy shows `stopped` until it has fetched a peer's snapshot from beyond it. After 16 rebuilds in one
process it stays stopped: suspect the machine's memory. All the while it still logs and votes. When its log
grows long it stores a peer's proven snapshot, without running it, and trims up to that. So does a copy whose binary is too old.

### Wrong answers

Replies do not wait for a comparison, so **a copy that has gone wrong can answer wrongly until it is
caught**. Its replies are not taken back, and what the other two hold is what happened. Views are: once a copy is
caught, a *doubt* is logged, and every view that may have come from it is loaded again, wherever its client is by then.
If its process ends before the primary has heard of it, that waits until the node is back. A copy that ends before it is caught is never doubted, so our clients load a resumed view again, usually within half a minute, and [other clients](../../docs/reference/protocol.md#minor-versions) are sent their rows afresh.
If it is a copy of the directory, its node's gateways go back to what a majority last agreed on until it has been rebuilt.

| What went wrong | Caught by | Within |
|---|---|---|
| A transaction wrote, sent or returned something different, even if nothing is left of it | The next comparison | About a quarter of a second |
| A bit flipped in a row, an index, the module, its schema, a session or a receipt | The audit, which recomputes the hashes from them; or sooner by a write or a snapshot | Five minutes, plus the time that a pass takes |
| A bit flipped in a view actor's own copy of a row | A comparison with the world's rows: at each audit, and before that copy is replaced or dropped | The same |
| A bit flipped in a live query's plan, or in a visibility rule | A checksum: at each audit, a little before each batch of changes, and as the query ends | The same |
| A bit flipped in an index of live queries, a live total, or a gateway's list of a query's watchers | A second index, or a checksum. The copy is rebuilt, or the process exits | Before it is used |
| A bit flipped in an input that was waiting for the log | Its checksum. The primary drops it, and its gateway or its client repeats it | Before it is logged |
| A bit flipped in a log entry in memory | Its [seal](../../crates/wal/README.md#an-entrys-seal), or the log's note of what it put in that place. The process exits, and reads the entry from its disk when it starts again | Before it is run, sent, written or archived |
| A bit flipped in the world's time, in its archive's name, or in a change that is kept for resuming views | A second copy, or a checksum. The copy is rebuilt, or the process exits | Before it is used |
| A bit flipped in a copy's vote, its commit index, or its counts of votes and acknowledgements | A second count of what its peers have said. The process exits | Before it commits, leads or votes by it |
| A bit flipped in a request before it was admitted, or in a message to a client | Nothing | |

Use ECC memory.

### No majority

If no two copies agree, or two differ while the third is down, none can be trusted. All show `stopped`
and refuse calls and queries. Bring back the third, or restart the nodes one at a time: a restart
replays the log, and once two agree the other is rebuilt. If they still differ, the replay itself is
at fault. Check that the nodes run the same binary, and run `reprise verify` on each.
