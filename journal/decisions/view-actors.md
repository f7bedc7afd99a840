# View actors

## The problem

At d455708 a world's thread took 13.2 µs an action, and was the limit on its players. Matching, waking the gateways, changes of
view and the history for resuming were 4.2 µs of that. We had [put them there](matching-on-the-worlds-thread.md) because a join
must read the tables at exactly the position of a change. So any other thread needs those tables from somewhere.

## Where the rows come from

We built two ways, and both are in the commit before "Remove frozen views".

1. **Frozen views.** Each batch of changes comes with a frozen view of the joined tables, which is dropped once the batch is matched.
   A change of view asks for a whole one, and drops that too. While one lives, the world's thread copies each node that it writes.
2. **A mirror.** The view actor takes one frozen view of the watched tables, and applies the changes to it. The world's thread copies
   each leaf once, and the view actor writes every watched row a second time.

These are runs of `./x bench busy-world --players 10000 --gb 0.2 --seconds 8` on an idle 32-core EPYC, one figure for each run. Times are
processor time for one action on one copy, from the kernel's counts. No thread was pinned, and no run had a miss or a wrong answer.

| | World's thread, µs | View actors together, µs | Resident MB a node | Reply p99, ms |
|---|---|---|---|---|
| Before | 12.9, 13.5 | | 863, 829 | 21.6, 40.0 |
| Frozen views, one actor | 11.6 | 5.2 | 886 | 14.7 |
| Mirror, one actor | **9.9** | 6.5 | 930 | 15.4 |
| Frozen views, two actors | 12.2 | 8.6 | 1,098 | 28.2 |
| Mirror, two actors | 10.2, 9.7 | 12.0, 11.1 | 1,235, 1,189 | 24.7, 42.3 |

The host kept the machine waiting for much of the run that gave 42.3. With 2,500 players on 8 cores the world's thread took 17.7 µs before,
14.7 with frozen views and 13.3 with the mirror.

Frozen views are simpler, and cheaper in all but one thing: they give back to the world's thread about 2 µs of the 3.3 that were taken
off it. That thread is the one that cannot be added to, so we kept the mirror. The simulator also broke promise 9 in 3 seeds of 4,000
while a quarter of them used frozen views, each time in a join. By our reading, a join could be opened before the executor knew to freeze
its tables. We removed the design without mending that, and 2,000 seeds of the mirror alone passed.

## The mirror's memory

A mirror shares every leaf with the world until that leaf is written. So a mirror that is kept for ever comes to be a whole second copy
of the watched tables, if their cold rows are written: many gigabytes in a world of 20. It therefore counts the leaves that it writes,
and starts again from a new frozen view when they pass an allowance. Each new start has the world's thread copy the hot leaves again, so the
allowance has 2 KiB for each live query, as well as a sixteenth of the world up to 128 MiB.

It does not see the writes of a transaction that is rolled back, though the world's thread copies their leaves too. Calls that write
cold rows and then fail can therefore take it past the allowance until its next start, at worst to a whole copy of the watched tables.

We did not measure a world of 20 GB. With 45,000 live queries the allowance there is about 220 MB, or 1%. A write to a cold row of a watched
table costs the world's thread a copy of its leaf, [4 to 5 µs](store.md) when last measured, which it did not cost before. Frozen views would
hold next to nothing, and pay that only for joined tables.

## How many

We split by gateway, because each gateway then has one ordered stream, and promise 9 needs no more argument than it did. We guessed that
most of the work would divide. **It does not:** two actors took 5.6 to 6.0 µs each, where one took 6.5, and 300 MB more. Lanternfall's
players share their queries, so each actor has nearly every chunk's feed open, and each keeps a whole mirror and a whole history. Only private
queries and changes of view are divided. So a world has one unless `--view-actors` says otherwise. More should help where each player has
queries of their own, which we have not measured.

One actor at 6.5 µs is 59% busy at 15,000 players and 78% at 20,000. To go further, the *changes* must be divided, by table or by key,
so that each is mirrored and matched once. A gateway would then hold a reply until every actor had reached its position. That is not built.

## Small worlds

A wake-up costs more than a small world's views do. So the executor's thread runs the view actors itself while the world is light. We
first judged that by the view actors' own time, with a limit of a twentieth of a core. A world of 500 players sat on that limit, woke
another thread 570 times a second, and took 55.7 µs an action in all where it had taken 46.0. A higher limit would have kept the views of
a world of bare transfers on its full thread. So the limit is now a quarter of a core for the executor and the view actors together.

With that, 500 players wake another thread 80 to 90 times a second, and 50 players 7 times. They are still dearer than they were, since the mirror is
written too. On a noisy machine of 8 cores, two pairs of runs with 500 players gave 60.7 µs against 44.2, and 46.2 against 38.8, with 35 and 70 MB more
resident. The gateways, which had not changed, took 9% and 3% more in those runs. Frozen views took 48.5 against 46.0, so they are the better of the two for
such a world. We have not run `./x bench fleet`.

## When one falls behind

It could have dropped its watchers, or the replicator could have held entries back. The first bounds nothing if the actor has no thread at all.
The second lets through the thousands of entries that an executor already has. So the executor pings its view actors behind its changes,
and stops if the next ping is due before the last is answered. To the rest of the node that is an executor which is behind, as it would
have been before, and there is no new remedy. The scenario `hung_view_actors` shows that the world then gets another primary.

## What the simulator does not show

We planted two more bugs, and removed them because no seed caught them: a view actor that goes on passing replies after a panic (2,000 seeds),
and answers to queries that go straight to the gateway (about 5,000). Both need a client to act within a very short window.

So `crates/node/tests/views.rs` holds a view actor still, and looks at what its gateway hears. Those tests found two bugs at once. The result of
a query that had run as a job named no state, so it was passed on after a panic, ahead of changes that had been lost. And each panic
moved the view actor on to the next state, so after two it ignored the rebuilt copy, whose executor would have waited for it for good.
