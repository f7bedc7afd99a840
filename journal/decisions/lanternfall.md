# Designing Lanternfall

It has three masters. It must be a game that a studio could start from, it must load the database as
a busy world would, and a plain model must be able to predict its replies.

## Decisions

- **No dice in a player's action.** Loot rolls would be natural, but a checker would then need the
  server's seed. Only the weather, which touches nothing in the ledger, is random.
- **One watched row for each action.** A player is several tables, so that a step sends the
  neighbours a 20-byte `location` and stamina goes only to its owner.
- **An item on offer leaves the `item` table.** With only an `owner` column, "no item has two
  owners" could never fail, and would test nothing. In escrow, a lost undo or a repeated call shows.
- **The offer is its own expiry timer**, so a sale and an expiry cannot both happen.
- **Packs burn their oldest item.** Without a sink, 5,000 players add 2,400 rows a second for ever.
- **A rest timer for each player**, not for each chunk. A chunk's would take fewer transactions, but
  a crowd of 1,000 in one place would put it near its budget.
- **Cold rows share the hot tables.** In tables of their own they would leave the indexes that play
  uses small, and a 20 GB world would look faster than it is.

## Does it meet the benchmark's definition?

The defaults (20 ore a vein, back after 1 s; rest every 500 ms) came from arithmetic, which predicted
that timers would make 22% of writes and that 7.7% of gathers would lose. We then played one world
without a network for 60 simulated seconds: 700 players, seven to a chunk, six actions a second each
in the benchmark's mix, and veins by Zipf 1.1.

| | Wanted | Measured |
|---|---|---|
| Rows written for each action | 2 or more | 2.7 |
| Gathers that found the vein empty | 5% or more | 7.3% |
| Timers' share of row writes | about 20% | 19.4% |
| A sleeper's rows, compressed | 2 to 3 times | 2.2 (lz4), 2.8 (gzip), 2.9 (zstd), all at level 1 |

Half of the timers' writes are the rest timers' own rows moving on. Without those, the share is 10.6%.

Rows read were counted from the code: 5 for a move, 7 for a gather, 6 and the pack for a craft, 4 to
7 and a scan for a trade, and 3 for chat.
