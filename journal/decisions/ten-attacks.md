# Ten more attacks

After [the first eleven](tenants.md) were closed, someone who had written none of the code devised ten others, and ran each against
three real nodes on loopback, with the development profile. Eight worked. Memory is the attacked node's peak, from about 180 MB.
The attacks were kept small on purpose; nothing in the code kept the first four from being far larger.

| | Who | Does what | Before | After |
|---|---|---|---|---|
| 1 | A player | Subscribes 1,024 times to one query, and causes an event of 200 kB | A frame of 205 MB; 882 MB | Closed with `too_slow`; 232 MB |
| 2 | A player, in a tenant's world | Sends 1,000 bad calls in 7 kB. Each refusal quotes a signature of 560 kB | A frame of 560 MB; 2,140 MB | Closed with `too_slow`; 220 MB |
| 3 | The same | Reads 128 kB of deeply nested structs with long names, over HTTP | 115 MB of JSON; 1,178 MB | Refused; 328 MB. A reducer's result, which took 678 MB, is left out beyond 8 MiB |
| 4 | The same, and the tenant | Sends `{}` for a struct of 2,000 options: 15,000 in a call, and 40,000 in an import | 1,674 MB. The import packed to 80 MB, more than a message between nodes, and got 504 | Both refused; 312 MB |
| 5 | A player | Opens 256 connections by PostgreSQL's protocol, and idles | Every other player is refused | Gets 16, and others get in |
| 6 | A player | Asks for 40 answers of 14 MB over HTTP, and reads none | 920 MB, and all still held after a minute | Dropped after 20 s. Three such rounds reach 900 MB, since the memory is used again |
| 7 | Tokens for `t*`, and guests | Try 20 paths with `..`, `%2f`, other worlds and others' rights, and another player's idempotency key | All refused, and the key is each player's own | |
| 8 | A tenant | Forges a restore: out of order, no such table, junk, a row of 2 MB, over the quota, a false hash | All refused. The documents wrongly said that a restore may pass the quota | |
| 9 | A player | Makes 5,000 HTTP calls that each return 65 kB, in a world with a quota of 2 MB | Every node grows by about 330 MB, and `used_bytes` stays 0 | Throttled after 122 calls, or 8 MB |
| 10 | A token for two worlds | Asks each for nine three-way self-joins of 5,000 rows, and hangs up | A third world's query gets no answer in 15 s, even after both are deleted | It is answered |

The tests are `amplification.rs`, `holding.rs` and one in `reads.rs`, under `crates/cli/tests/cluster/tenants`. Each fails with the earlier binary.

## The rules

**A bound on what comes in says nothing about what it becomes** (1 to 4). So each place that expands something now counts as it
goes: an outbox, the JSON that is written, and the fields that JSON leaves out. Refusing a repeated query would not have closed 1, since
1,024 different ranges can match one row. Limits on a schema's width would have blunted 2 to 4, but they decide the outcome of a logged
publish, and so need a new revision. None of the new bounds decides an outcome.

**What a connection holds needs an owner and an end** (5 and 6). The HTTP library has no time limit on writing, and wrapping its stream would
have complicated the hand-over of WebSockets. `TCP_USER_TIMEOUT` does it in one line, on Linux.

**Work that cannot be stopped must be in proportion** (10). An issued token had the owner's 2³² rows for a query. It now has a player's two million,
and one more for each byte of its world, which is enough to read everything many times.

**A share of what is free** (9, and 6 again). These two were left open at first, and each wanted a bound for one caller and another for all.
With two fixed bounds, a few dozen identities fill the second and shut everyone out. A switch's buffers have the same problem, and a known cure, the
dynamic threshold: a caller may hold a fixed fraction of the room that is still *free*. One hoarder then stops at 1/17 of the receipts' room,
sixteen stop at a half, and nothing is tuned by the number of callers. A second reader showed that hoarders who come
one after another do better than those who come together: a hundred fill it. So a player who holds under 16 KiB has as much room again, which takes some
2,000 to fill, and an issued token's share does not depend on the players, whom it must be able to ban.

Charging receipts through the scheduler was considered, since that needs no revision. But its price for a byte, 5 MB a second, allows 3 GB in a
receipt's lifetime, and a higher price would throttle the reducer's other callers too. Counting them against the world's quota
would let one player stop every other's inserts. So the room is beside the quota and as large, and the rule is revision 3.

**A call that has run cannot be refused** (3). The gateway now hands the packed result to the shell, which writes it as text up to a limit.
Beyond that the answer still says that the call ran, and says that the value is left out.

## What is still open

[LIMITS.md](../../docs/reference/limits.md#what-is-not-defended-against) states each of these.

- The bounds of 1 and 2 are for each connection, with none for all together.
- A query (10) is bounded in proportion to its world, and still cannot be interrupted.
