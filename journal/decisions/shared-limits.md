# One principal, pool, rate limiter and retry

## The problem

Each fix for a flood had brought its own books. `MemoryPool` called itself "the one way" to share memory, yet four other files kept totals by caller, each with its own
refund. Three files kept a `paid_at` by key, each with its own sweep. A dozen parts kept a moment to test, move on and set an alarm for. A caller travelled as an identity
beside a "party", and was taken apart and put together again on the way to a live query. A new feature had nothing to reach for, and so added another.

## What there is now

The crate `limits` has the four, and depends only on `types`. They are not in `types` itself, since every module compiles that.

| Type | Its users | What was deleted |
|---|---|---|
| `Principal`, and the `ShareId` that it counts against | Sockets, HTTP requests, reads, live queries' watchers, the jobs' lanes, the scheduler's accounts | The party, every pair of it with an identity, the scheduler's `AccountId` |
| `MemoryPool<K>` | Unsent bytes, live queries, large requests, a token's inputs, HTTP bodies, PostgreSQL's connections | Four sets of books, and two searches for requests that had ended |
| `RateLimiter<K>` | Players' reading, an address's arrivals, strangers' handshakes | Three maps and their sweeps |
| `Retry` | A socket's claim and calls; nine of a copy's messages and inputs | Their moments, and one hand-made backoff |

## The options

1. **One rule for every pool:** a share is a fraction of what is free, with a reserve for each class. It is the smaller idea. But the fixed allowances are documented, and
   a fraction is a different promise: with a sixteenth of 64 MiB, a player's 4 MiB would shrink as soon as anyone else sent a body. Each threshold was also found by an
   experiment that would have to be run again.
2. **One set of books, with the rule as data.** A share is a part of what is free or a fixed amount, and an overdraft says who may pass it by one request. This was built, so no
   limit moved, and each user's own tests pass with their numbers as they were. Moving a pool to the other rule is now a change of one constant.

`governor` was not used for the rates, because the core must be given its time and iterate in a fixed order. The three limiters turned out to share more than their sums:
reads and connections were both counted by the references to a key's entry. That is `Meter`, which also takes a cost that is known only later, on another thread.

A `Retry` keeps when it last tried, and not when it is next due, because a gateway's wait depends on its queue at the moment of asking.

## What differs

- A request that proposes several inputs in turn holds memory for the latest, and not for their sum.
- An address's arrivals take one lock for all addresses, where each had its own. It is held for a lookup in a tree, for each connection and HTTP request, and never for a call on a socket. This was not timed.

The first 240 seeds of the simulator have the same trace hash before and after. At first one of 40 differed. The guess was a socket's backoff, and a probe showed that it was not.
The move had dropped a line: an urgent repeat of a retraction no longer counted as an attempt, so a second followed at once. No test had noticed, so compare traces after any such move.

## What stays apart, and why

- `views/src/unindexed.rs` counts a feed once however many of a share's connections hold it, which a sum of permits cannot do.
- `actor/src/addresses.rs` shares out room that a world's log decides. What is free is reported by the world, and nothing is given back by a drop.
- The scheduler's `Payer` and prices are to be replaced as a whole.
- A snapshot's fetch, the trace of a forwarded input, attestations and the repeats of HTTP requests work their waits out from the last attempt or from a link's lag.
  They should go when a dropped message is reported, and not be fitted to `Retry` first.

## The address limiter's lock

Each address had a lock of its own, and now all share one, which each HTTP request from an untrusted address takes. With 20,000 addresses, in a development
build on an overloaded machine, a check took 172 ns. Eight threads that did nothing else made two million checks a second between them. A node answers far fewer
requests than that, so the lock was kept. A socket's calls do not take it.
