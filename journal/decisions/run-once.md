# Running a call once

A client that loses its reply cannot know whether its call ran, so it asks again, perhaps through
another node and a new primary. Meanwhile its first attempt may still be on its way. Any input can
be lost, late or logged twice, and promise 8 must hold anyway. Execution is the one place that sees
every attempt in one order on every copy, so `crates/world` decides there, and nothing before the log
has to remember anything.

## What is remembered

A session keeps the highest sequence that it has settled, and the answers that its client has not yet
acknowledged. Working through late and repeated inputs added four rules to that.

- **"It never runs" is a receipt too.** A call to an unknown reducer is told that it never runs. If a
  publish then adds the reducer, a duplicate that was still travelling would run. So refusals are
  stored like outcomes.
- **Without room for a receipt, promise less.** A session that is full can still say "never", since
  its highest sequence costs nothing to keep. A keyed request has no such number. When their table
  is full the honest answer is "unknown", because a duplicate may find room a moment later.
- **An acknowledgement settles.** A call waits for the one before it, so that a lost call is not
  overtaken. But a client may give up on the lost one, and then the rest would wait for ever.
- **A session's id is the position at which it opened.** A late duplicate of an opening can make a new
  session, but never the old one, so the old session's calls cannot run in it.

Receipts have a hash of their own. That lets a test say exactly that a failed transaction leaves the
state hash as it was, while its receipt is still compared between copies.

## Where it is kept

The goal of a million transfers a second leaves about 150 ns a call for all this, and a snapshot must
be able to freeze it in a few milliseconds.

Keyed receipts are rows in a store of their own. There can be millions, and a store already has a
hash, a frozen view and a way to tell what changed. Sessions are plain structs, each behind an `Arc`,
because every call writes to one. Their hash is a sum, so a call hashes its receipt, the receipt that
it drops and 96 bytes of session. We did not build sessions as rows. The keyed path suggests what
that would cost, though its table is far larger and has an index.

`cargo run --release -p reprise-world --example bookkeeping` runs a million bank transfers each way.
These are five runs on a busy 32-core machine (load average 23 to 34), with the system allocator:

| Path | Median, ns a transfer | Range | Over the sandbox alone |
|---|---|---|---|
| The sandbox and the store alone | 1,062 | 1,023 to 1,179 | |
| 64 sessions | 1,169 | 1,148 to 1,916 | 107 |
| 5,000 sessions | 1,234 | 1,218 to 2,198 | 172 |
| 50,000 sessions | 1,627 | 1,582 to 2,034 | 565 |
| Keyed, up to a million receipts | 5,503 | 5,247 to 5,957 | 4,441 |

Freezing 50,000 sessions and a million keyed receipts took 1.6 to 1.8 ms. Encoding those sessions,
which held no receipts, took 9 to 10 ms and 717 kB; that is work for another thread.

So the aim is met for a few deep pipelines, about met for a busy world, and missed at 50,000 sessions.
The instructions are the same there, so we take the rest to be cache misses: a call follows three
pointers, to the map's slot, the session and its receipts. We have not profiled it. If it comes to
matter, a batch names its sessions in advance and they could be fetched ahead.

## Time

A tick is an input like any other, and costs a flush on three disks. If each keyed receipt expired at
its own microsecond, a steady stream of HTTP calls would be echoed ten minutes later by as many ticks.
Expiry is rounded up to the second.

A repeating timer that is late can fire for every period that it missed, or once. The first floods a
world after an outage. The second loses beats in every failover, which a game that counts them would
notice. It catches up if it is at most a second late, and otherwise fires once; either way its next
time is a whole number of periods after its first.

Timers and disconnects have separate allowances in a tick. With one between them, a timer that always
exhausts its budget would keep departed players in the world for ever.
