# Vouching for a view by its hashes

## The problem

A view that could not be resumed was loaded whole, and its events were lost. A resume failed in three ways, and all three come at the peak:

- The history was one run of 32 MiB for all tables. A job that rewrites one table, or 20,000 players, turns that over in about a second (*estimate*).
- A player in a crowd misses more changes than a resume may read. It read 50,000 of them before it gave up.
- A copy that keeps little history, to save memory in a fleet, can resume little.

Every view that was resumed was also loaded again 15 to 30 s later, in case its first copy had been wrong.
In `rankings` at d9a939e4, on a starved machine, 3,407 of 5,000 players missed events.

## What was chosen

Rows can be read again, and events cannot. So the two are now restored apart.

- **Rows.** The client sends a hash for each query. The node tries a short resume (4,000 rows). Failing that it reads the rows, and sends only the queries whose hash differs.
- **Events** are resumed by themselves, from their own tables' history.
- **History has spare room,** a quarter beyond what it keeps of all tables. There the largest table gives way first, which protects events and the small tables that their visibility rules read.

The later check uses the same message. A query that is kept there gets no operations at all. That is sound although the client's hash is of an earlier position:
if its rows then equalled the true rows now, the updates in between only set values to what they already were.

In `rankings` on a quiet machine, 4 players missed events, of some 5,000 changes of node. That is one run, not on the machine of the first figure, and with the first rule for history (below).

| Not chosen | Why |
|---|---|
| The node sends hashes, and the client compares | It would spare busy queries in the later check too. But a restoration would need a second round trip, and so a second mechanism |
| Dropping the later check | Promise 9 would then rest on a copy that may have been wrong |
| XXH3 | Browsers and Unity would each need a library. Ours is six lines of 32-bit arithmetic. It is not cryptographic, so the client draws a seed that other players cannot know |
| Recording no history of unwatched tables | The measurements of a fleet said that history costs memory and no time. Older clients need it to resume |

## Costs

The node still reads the rows of a view that it does not send. A history takes up to a quarter more memory.
A node says `TakesHashes` before its welcome, since a new client may meet an old node, which would close it for a message that it does not know.

## What a second reading found

- **The first rule for history robbed older clients.** It kept 128 KiB of an unwatched table and a quarter of a small world's weight, and always forgot the largest table first. A client without hashes needs every table
  of its view, and the largest is in every view. So it missed events in failovers that it used to survive. The old bounds are back, oldest first, and only the spare room goes by size. That gives up the saving of memory in a fleet.
  Every simulated client had been given hashes, so nothing ran the older way. One in three now does.
- **Hashes outlived an upgrade.** A client that is restoring its view does not carry its rows to a new schema. If an upgrade came between its request and the answer, the bytes of a table with a renamed column still matched,
  so the node sent no rows for a cache that could no longer show them. Hashes from before the latest upgrade now keep nothing.

## A slow reader

A reader that was slow from the start had its first ping queued behind its view, and until the first pong nothing bounded what was written. The first ping now follows the welcome.
The window was also a second long, which in a crowd is 300 kB. It now closes early once 128 KiB has followed a ping whose pong is later than usual.
In the unit test, a client in a crowd that stops reading is sent under 300 kB. The report of a reader who was 45 s behind was not reproduced on real nodes, so these two causes come from reading the code.
