# S2. One log entry took gigabytes on every node, and again at every restart

**How it showed.** A token for one small world sent 1,024 calls in a frame, each emitting 4 MB. All three nodes ran out of memory, and did so
again whenever they replayed the entry. So did one repeating timer with a row of 1 MiB, and one call during an upgrade that added a large default (also X3).

**Cause.** An entry was bounded by the count and the size of its inputs, and never by what they give out. The executor kept all of that until the entry
ended. No budget paid for advancing a timer's row, or for converting what a call had written.

**Fix.**
- A world counts the bytes that a batch gives out, and stops after the input or the timer that passes 4 MiB (`World::apply_part`). The executor hands
  that part on, and waits there for its view actors. This changes no outcome, so it also holds for old logs. The replicator still hears only of whole entries.
- The primary puts no more calls in an entry once their budgets come to 128 ms.
- From revision 5, a timer's bytes count towards its tick's work; following a call fails the upgrade as soon as the new rows are 32 MiB over the
  quota, or the functions have had 1 s and 100 µs a write; and an import may replace 256 MiB.
- Under an earlier revision that upgrade must go on, and its converted rows are part of the hash. So from 32 MiB over the quota a draft is *hollow*: it
  sums each row's size and hash and keeps its keys, but not the row. If the rows fit after all by the switch, they are converted again. No outcome changes.

**Tests.** `cluster/tenants/entries.rs` (the pipeline and the timer), `node/tests/views.rs` (an old entry of 50 MB), and `world/tests/scenarios/bulk.rs`.

**Cost.** A deep pipeline takes an entry for each 128 default budgets, where it took one for 1,024 calls. If an input is poison after a part of its
entry has been handed on, a rewind is told that the copy may have run it. No format changed.
An old log with that upgrade still takes the time to convert each row, and the memory for its keys.
