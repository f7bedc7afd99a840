# Auditing the directory before it is read

**The problem.** One flipped bit in one node's directory made that node log a wrong floor, wrong founders or a wrong order, refuse a world
that exists, or exit as if it had been retired. **The choice.** A listing is audited before anyone can read it. **The figure.** That was 19 of
the 98 failures in 500,000 seeds, and has not been seen since. It makes `sim --fleet 12 600` take 22 s of processor time in place of 15.

## How we knew

A node already made and dropped copies only by a listing whose hash a majority had attested, so at first we blamed the indexes, which the hash
does not cover. That was wrong. The hash is kept up to date by each *write*, so a bit that flips in a row does not change it either. A majority
attests a hash that this node's memory no longer bears out. The audit does find the bit, but minutes later, and what was logged meanwhile
outlives the rebuild.

## Options

| | Why not, or why |
|---|---|
| Check each row as it is used | We had begun to: two filters asked whether a row was of the world that had been looked up. They cannot see a flip in any other column |
| Read rows only, and never an index | It would not have helped, as above |
| Audit only what has changed since the last listing | It would satisfy the simulator, whose flips are copy-on-write, and miss a real flip in a page that the two listings share |
| **Audit the whole directory at each change** | Chosen. It is the audit that exists already. The type that is read can only be made by it, so no reader needs a check, and the two filters are gone |

## What it costs

| Worlds | 100 | 400 | 1,000 | 4,000 |
|---|---|---|---|---|
| One audit, the best of 50 in the `dev` profile, ms | 0.06 | 0.2 | 0.5 | 2.1 |

Every node pays that for each change, so **making all of a fleet's worlds now costs the square of their number**: for 4,000, at least 4 s of each node's
processor if they are made one at a time. An idle directory costs nothing, and a busy one is audited once for each run of entries. The audit takes a thread of
the executors' pool, and never the replicator's. It is not sliced, so on a node with one such thread every other world waits for it. At 40,000 worlds
that would be 20 ms, and it should then become a job. `sim --fleet` pays for every node on one thread.

## What it does not catch

A bit can still flip between the audit and the use, as it can anywhere in memory.

An audit cannot show that a call was *run* wrongly, since the rows then do match their hash. That is what the majority is for. One act had
been left out of that rule: a node exited by a listing that no one had attested (seed 5605886).
