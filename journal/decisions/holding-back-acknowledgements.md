# Keeping the commit index behind the primary's disk

## The problem

Promise 1 says that nothing is visible until it is durable on the primary *and* a replica. The
primary sends entries without waiting for its own flush, so two replicas can acknowledge first, and
Raft then calls the entry committed. That is safe for Raft and wrong for us.

## Options

1. **Clamp at every exit.** This was the plan. Reading the `raft` crate's source turned up the exits:
   entries handed to the application, appends, heartbeats, vote requests, pre-vote requests, vote
   rejections, read-index answers (a follower commits up to the index in one), the acknowledgements
   that a deposed primary sends, and the stored state. Each needs its own guard, a read-index answer
   must be delayed and not lowered, and a new exit in a later release would leak silently.
2. **Send only after the primary's flush.** One line, but two flushes in series on every action:
   at least 2 ms more on the standard disk.
3. **Hold back at the one entrance.** Raft is never shown an acknowledgement for more than the
   primary has flushed. The true figure is remembered, and shown when the flush catches up.

## Decision

The third. An acknowledgement is cumulative, so a lower one is always true. With every replica's
match at or below the primary's flush, the commit index cannot pass it, and is right wherever it
appears. It is about twenty lines in `replicator/group/primary.rs`. The other two were not built.

## What it cost, and what it gave

- Raft's own leader transfer waits for the heir's match to reach the end of the log, which a primary
  with a stalled disk now never sees. That is just when it must hand over. So the wrapper sends the
  "campaign now" message itself, from the true acknowledgements.
- A commit index always means "on the primary's disk and a replica's". So a replica can execute a
  committed entry *before its own flush*. Players on a replica with a slow disk wait for the faster
  two, like everyone else. We had not expected that.

The planted bugs `answer-before-primary-flush` and `send-unclamped-commit` remove the hold.
