# Changing a world while it is played

## The problem

A publish compiled the module on the world's thread, built any new index there in one go, closed every
socket, and refused to change a column. The aim is no stall over 50 ms, with 5,000 players and tables of
any size. What SpacetimeDB's largest game does for want of migrations shows in its source: 24 of its
tables have a suffix such as `_v2`.

Only the design below was built. The others were weighed on paper, against numbers from earlier entries.

## Convert first, or switch first?

| Way | For | Against |
|---|---|---|
| Switch at once, and convert each row when it is next read | No second copy of a table | A test on every read, for ever. A new unique index cannot be trusted until it is whole. A function that fails on the millionth row leaves nothing to go back to |
| **Convert beside the old tables, then switch** | The old module runs on untouched state, so a failure has nothing to undo | A reshaped table is in memory twice, and writes behind the cursor are done twice |

"A failed upgrade leaves the module and the data as they were" decided it. An ordinary action pays two
tests of a pointer that is null.

Slices are log inputs, with their size in them. So every copy is at the same row at the same position, the
half-made trees are in the hash that copies compare, and the simulator can make a slice one row long.

## Half-made trees are not in a snapshot

They could have been a third store in the manifest. But if a migration function sees only its row, and
writes behind the cursor are repeated after every input, then the new trees follow from the old ones and
the cursor. A snapshot holds the cursor, a restore converts up to it again, and the hash in the header
proves that it came out the same. The price is a slower restart in the middle of a large conversion.

That is why a migration function gets no `Tx`. It also lets a delete find the new key of a row whose key
is being changed: convert the old row again. Work across tables belongs to the upgrade reducer.

Incremental snapshots had one trap. A tree that was built over many generations looks mostly unchanged to
a writer that knows the *old* tree under the same name. So a tree now records when it was put in place.
With that planted out (`patch-converted-tree`), the 42nd seed fails.

## Views: the larger half of the problem

The first thought was to send the new schema and have each client subscribe again. But a resume costs about
a hundred transactions, a reload more, and every client's replies wait for its view. With 1,700 players and
49 queries each on a node, that is far past 50 ms.

Keeping each connection on the schema that it was welcomed with would have needed no change to any client.
It would also put a projection in the fan-out for as long as one old connection lasts.

Instead, nothing is read and nothing is parsed. A plan is only numbers, so each distinct feed is renumbered
where it stands, and the client is told how to reshape the rows that it holds. For 12,700 feeds, which is
roughly a node of the busy world, in the development profile:

| The upgrade | Processor time on the world's thread |
|---|---|
| Appends a column, so that no plan changes | 1.2 ms |
| Moves every table's number | 15.5 ms |

Those are single runs, of thread time on a machine that was overloaded. `./x bench busy-world --upgrade`
measures the whole.

A view that cannot be carried is dropped and loaded again, and that can still stall for longer. The first
sketch of that had a race: a change of view on its way to the node would be applied to the empty view.
Hence `Noted`, before which the node ignores such changes. Without it, the 534th seed fails.

## What went wrong

- **A late retry undid a later publish.** Seeds 355 and 360: the owner gave up waiting, sent version 2
  again, went on to version 3, and then the first request arrived and cancelled it. Before this work, the
  same thing would have put the old code back without a word. Publishes now take an idempotency key.
- **Consent to destroy was going to be a boolean.** A delayed request would then have destroyed whatever
  had been added since. It is now the list of names that the plan showed.
- **Following `Output::changes` missed writes** once a replay's transcript began to take them from there.
  Found by reading the merge. All commits now go through `Game::keep`.
- **A carried feed tested the wrong column.** A speed-up that landed in the same half hour cached each
  filter's column number in its feed. Two tests on real processes caught it, and 1,500 seeds did not: the
  orchard's queries used only `<`, and the cache is for `=`. They now use both.
- **A planted bug escaped,** which carried a view across a migration function. The orchard's function also
  changes the key, so another test ended those views anyway. A story in `crates/query` covers it instead.
- **An upgrade ignored the quota,** which was written at the same time. One large default could have taken
  a node's memory from its other worlds. Each slice now checks it.
