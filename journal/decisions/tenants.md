# Players and tenants who spoil it for others

Someone who had not written the code attacked a running cluster, and found seven ways that had nothing to do with a
world's turns. Each had the same cause: a cost fell on something shared, or on nothing. The tests in
`crates/cli/tests/cluster/tenants` repeat the attacks. The figures below come from them and from the first report, on a
busy machine and with the development profile.

| Attack | Before | After |
|---|---|---|
| Change a row that joins reach through 2,000 partners | Every watcher of that join is ended for good | None is disconnected |
| 16 guests ask for a self-join on a column with one value | Peak memory goes from 366 to 4,645 MB | From 240 to 349 MB |
| Sockets that declare a large body and send none | No publish by any issued token | Publishes and calls go through |
| Start a call with a budget of 10 s, and delete the world | It runs on for 26 s of processor time | It stops at the next tick of 0.1 s |
| Offer 2 MB of `call_indirect` | The node goes from 0.3 to 5.1 GB | Refused in 0.4 s; the node goes from 205 to 234 MB |
| Offer one function of 95,000 `br_if` | 23 s of compiling in the node | Refused after 20 s in another process |

## Live joins

A join had one account of rows for all of its queries, and ended them all when that was empty. Reading 2,000 partners in
order to update 2,000 watchers emptied it as surely as reading them for nothing.

| Option | Why not |
|---|---|
| An allowance for each query, added together | Queries are free to open. 5,000 of them would buy 320,000 rows for every change |
| Remember which values have no watchers | Every new query would invalidate that, and players change their views all the time |
| Stop reading at the allowance, and close only those who missed something | Who missed something is what the read finds out |

So the account is gone. Rows that lead to updates are free, and the rest are charged to the queries that they were read for,
in the count of idle comparisons that already picks out the worst queries. That count allowed so much for each change, which
is least in a quiet world that has time to spare, so it now also starts afresh each second. A partner that no query could
match no longer causes a read at all.

The price is that a wasteful join is borne for longer: two million rows in a second, where it was 250,000 in all. The old figure
would close the three honest watchers of the test's attack, for whom a million rows are read.

No rule of blame is right in every case, because a join's cost takes a watcher and a writer. That is why the other half
matters more: being closed is never final. The simulator used to excuse a client that was ended for a costly view, and no longer does.

## A query's memory

The budget counted the bytes of the result, but matches were first gathered at 128 bytes each. An unsorted query now
projects as it goes, a sorted one pays for what it holds, and each row of a result pays for its handle. At 64 MiB, eight
threads could still have held half a gigabyte, so a player's query gets 8 MiB.

## Bodies

Room was reserved by the declared length, from one pool. Charging bytes as they arrive is not enough, since an attacker can
send all but the last. An allowance for each caller is not enough either, since guests are free. Refusing the largest holder
would refuse an honest 2 MB among many hostile 100 kB. So at the players' bound the *oldest* unfinished body goes: to displace
an upload, an attacker must send 64 MiB while it lasts. Issued tokens are not free, so each simply has its own room.

## Compiling

We had tried to price compiling from the module: values times branches. Two kinds of module got past that, and a new
compiler would bring others. So the price list stays as a first filter, and a child process does the work under `RLIMIT_CPU`
and `RLIMIT_DATA`. Lanternfall takes 0.1 s there, and 0.5 s of processor time.

- A thread cannot be stopped, and what it allocates stays with the process.
- A bound on elapsed time would refuse honest modules on a busy machine.
- `RLIMIT_AS` counts the gigabytes that the runtime reserves around each memory. `RLIMIT_DATA` does not, but it does count
  the allocator's first arena, so the child is told to reserve little. It is hit at about half of its value in resident memory.
- The bounds differ between machines, so they may refuse a request but never decide an outcome. A module in a log has eight
  times as much, and beyond that the fault is the host's.

We expected many functions of 95,000 branches to test the bound on time. Four at once met the bound on memory first.

## Interrupting a call

The fuel lives in a register, so another thread cannot take it away. Handing it out in slices would need a new import and
new rules of metering. We use the runtime's epochs, with a tick every 0.1 s. They are not free: pure loops in the `prices`
example took about 10 to 20% longer. A Lanternfall action took 4.57 µs at best of twelve runs, with them and without, on a machine
too busy to show a few per cent. That is too much to charge every game, so only a module that declares a budget over the default
ceiling of 10 ms is compiled with them. The others keep the machine code that they always had: their budgets end a call soon enough,
and the interrupt is looked at as each call begins. Budgets are known only once a module has run, so a long one is compiled twice.

Our own counter could also carry it, if each check of the fuel compared with a floor in the panel that another thread could raise.
We did not build that: it adds a load to every loop, and a write to memory that the executor's thread holds mutably.

Advancing the epoch only when there is something to interrupt would save the tick, but a call that is just renewing its
deadline could miss it. The first version also forgot that a new world waits for its module on the same thread; that wait is
now interrupted too.

## Ceilings and quotas

A quota in the token alone would not have stopped the attack, in which the operator had set it on the world. Forbidding
deletion would have stopped honest tenants. So the directory keeps the operator's quota by name, and the token's is the default.
The gateway logs it in the world just before the first module, as the input that already existed, so no format of a world changed.

A quota for each world bounds nothing while a token for `eu-*` can make any number, so a grant has a number of worlds too.
The directory's own rule checks it, because gateways that each checked would let simultaneous requests through. It counts the
worlds whose names the token covers. Recording each world's creator would need a column, and would forgive a reissued token.

## Rotating the secret

Each node proves one secret and accepts two, so nodes that are one step apart can talk, and a rotation is three rolling
restarts. Keeping secrets in the directory would have saved the restarts, but nodes need the secret to reach the directory,
and it would then be in every backup.

## The rules in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

An index is used for `=` and `IN` on its leading columns, for a range on the next one and a test of the
one after that, for each side of an `OR`, for `ORDER BY`, and for a single `MIN` or `MAX`. A query that reads, sorts or returns more than the node allows fails with
`query_too_costly`; it is never cut short. Testing a row counts as reading one more for each 32 comparisons, each 2 KiB that they pass to reach their columns,
and each 512 bytes that a pattern is tried on. Each 128 bytes of text that a subquery finds count as a row. A row that a join adds counts one more for each KiB of it and of the rows that it is joined to.

Live queries are found from each change by their own `=`, `IN` and range conditions, whether or not
the table has an index on them. Many players' queries share a thread, so their work is rationed, and above all that which leads to no update:

| What | Allowance | Past it |
|---|---|---|
| Queries with nothing to be found by, such as `x <> 1` or `x < y`. A whole table is free | 128 comparisons for each table, and 32 for one player, or for the guests of an address | Those who hold most are closed, as is said below. Failing that, new ones are refused until there is room |
| Comparisons that lead to no update, and rows that a join reads beyond 64 for a change and 8 for each update that comes of it | 1,024 for each change on average, or two million in a second if that is more | Those who are most to blame are closed |
| Updates, counting one for each query that gets it, and one more for each 8 comparisons that found it | 16 million, or 512 MiB, for one batch of changes. 8 million in a second, while changes have waited over 160 ms | The same |
| The queries of one player, or of the guests of one address, that a change reaches, while changes have waited over 160 ms. Shared ones count in part. Each update that a query gets counts as a change that has reached it, up to the number of changes | 1,024 on average, or 16 for each of their connections, or 262,144 for all of a second's changes, whichever is most. It is 256 and not 16 unless changes also waited that long in each of the two seconds before. An administrator has no such bound | The same, among those alone |
| Rows that a join reads for one batch of changes | 250,000, and 64 for each change | The queries on that join are closed |
| Rows read for one batch by subqueries, by limits, and to begin a live total | 4,096 for each query, or 256 once a ration has run out in that batch or once they have read a million between them, and 250,000 more among them all. They count as a join's do in the second line | The query is closed. One that reads over 250,000 by itself is `query_too_costly` |

Beginning to follow a query with a subquery counts as work that leads to no update only for the rows that it reads beyond 64, and for a list of over 250 values or so. An upgrade makes it begin again only if it changes or renumbers one of its tables.
A subquery is run again only when a row that it has found, or would find, changes in a column that it reads. A limit
is applied again only when one of its rows, or one that overtakes them, does so. That reads as many rows as the limit if an index
is on the columns of the order, after any that `=` fixes, and otherwise every row that passes the condition.
`NOT IN (SELECT …)` gives nothing to be found by, as `<>` gives nothing, so it needs another condition beside it.

Once a table's live queries are under more than 32 different rules that let most rows through, such as `level <= (SELECT …)`, trying those rules counts as comparisons that lead to no update.
Rules that differ only in the few values that they rule out, such as `owner <> :caller`, count as one, for up to 64 queries that rule out each value. Any more, among those of one join, pay a comparison for each change to either of its tables.

A ration is looked at as the work is done. A query's cost is shared among those who watch it, and added up for the guests of each address, and for each player. When a ration runs out, some are spared:
those who are not guests, and then those whose sessions are oldest, up to half of the cost and a sixteenth each. Of the rest, the costliest addresses are picked. Their oldest guests are spared in the same way, and the costliest players picked. A query is closed only if all who watch it have been picked. A batch in which that happens over 16 times closes whole addresses.
After 32 it closes every player whose queries make over 256 comparisons or have a pattern, counting shared ones in part, after 48 the newer half of the connections each time, and after 64 everyone.
While guests make up most of the cost, the first two of those touch only guests.

When a table's 128 comparisons are taken, a new query displaces those of whoever holds most, counting shared ones in part, if that is over 8 and more than the newcomer would hold.
Guests displace other players only while those hold over half, and while guests hold over half any of them gives way to another player. An administrator's queries stay. One who gives way may read again at once.

A join's rows are charged to the queries that they were read for. Rows that turn out to concern no query are charged to all
of the join's alike. So avoid joining on a column whose values thousands of rows share, unless most of those rows are watched.

What a query costs depends on what other players do, so being closed is never final. Its watchers are disconnected with
`throttled`, keep their sessions, and may load their views again after five seconds. The clients do that by themselves.
If the rows still do not allow for a query, the client restores the rest of its view, tells the game, and goes on asking for that one.
In a connection's first view, a sum that does not fit and a subquery that finds too much are always `throttled`, since the client may have had that view before.

A query has at most 16 KiB of text, 4 tables, 256 comparisons (a `LIKE` counts as 16), 1,024 values in `IN` lists, 8 subqueries,
127 bytes in a pattern and 32 levels of nesting. A subquery before `BETWEEN` counts twice, with all that is in it. With the rules of its tables and the types of
its result, its plan may take 8 MiB, where each condition and each constant counts as about 200 bytes. [A whole view](../../docs/reference/limits.md#queries-and-subscriptions) has a bound too.

## The bounds in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

### Queries and subscriptions

These are for each player, on each copy. Administrators have none but the last six. One query of an issued token may read
2,000,000 rows, and one more for each byte that its world's rows weigh.

| What | Limit | Beyond it |
|---|---|---|
| Rows read | 400,000 a second, and 5 s ahead. A query also counts 20, and 128 bytes returned count 1 | `throttled`. A connection with no view may still load one, every 5 s |
| Rows read by the guests of one address together | Twice that, unless the address is [trusted](../../docs/operate/security.md) | The same |
| Rows for one query or change of view | 2,000,000 | `query_too_costly` |
| Reads of over 2,000 rows or 1 MiB at once | 4; for the guests of an address, a quarter of what is free, after which even small queries are refused; and 256 for all players together | `throttled`; `throttled`; `overloaded` |
| Comparisons in live queries that no index serves | 32, which the guests of an address share; and 128 on a table for everyone together | `throttled`; others [give way](../../docs/guide/sql.md#cost), or `overloaded`. `query_too_costly` if it could never fit |
| The memory of live queries, with what their subqueries have found. An ordinary one takes about 3 KiB, and equal ones count once | A sixth of what is free of an eighth of the node's memory, from 256 MiB to 1 GiB. The guests of an address have one share. As much again, or a sixteenth of the memory if that is more, is kept back: half for views of up to 512 KiB, an eighth for those who are not guests, and the rest for anyone, who may have a 128th of what is free there | `throttled`. A query that has grown too large is closed |
| A live query that costs too much to follow | See [SQL](../../docs/guide/sql.md) | Closed with `throttled`; no reads for 5 s, and then the view reloads |
| Memory for one query: its result, with 32 bytes for each row, and 128 for each row that it sorts | 8 MiB; 128 MiB for an administrator | `query_too_costly` |
| A query's result as JSON | 64 MiB, or eight times its packed rows. By PostgreSQL's protocol, 64 MiB for a row | `query_too_costly` |
| One query's plan, with its tables' rules and its result's types | 8 MiB | `query_too_costly` |
| The plans of one connection's live queries | 24 MiB, which is about 120,000 constants. And two million, summing each query's comparisons times its values | `query_too_costly` |
| Bytes for one change of view | 64 MiB; 128 MiB for an administrator | `query_too_costly` |

A read stops when its connection closes, when its world is deleted, and a query also after a minute. One address or token reads on at most half of the threads for jobs, whichever worlds it asks,
and issued tokens together never have all of them.

A gateway plans about 32 KiB of text, or 800 short queries, before it looks for calls and replies again. The rest waits for its next turn, which goes alternately to whoever has least left, and to whoever came first.


### Every queue

| Queue | Bound | When it is full |
|---|---|---|
| HTTP connections | 8,192 | They wait to be accepted |
| A player's HTTP bodies | 2 MiB each; 4 MiB in all. Bytes count as they arrive, beyond the first 16 KiB of each | `too_large`; `overloaded` |
| All players' HTTP bodies | 64 MiB | The one that has been arriving for longest is dropped, with `overloaded` |
| An issued token's HTTP bodies | 64 MiB, which it shares with no one. A step of a restore also counts what it is decoded to, with 64 bytes more for each row. There is always room for one | `overloaded` |
| WebSockets | Seven eighths of the limit on open files. A frame is 1 MiB | Not accepted; closed with `too_large` |
| An HTTP answer that is not being read | 20 s, on Linux | The connection is dropped |
| The rows of one request to import, once packed; the rows that an import replaces or deletes | 20 MiB; 256 MiB | `too_large` |
| The parts of one import, which wait among their caller's [receipts](../../docs/reference/limits.md#shares-of-memory) | 256 MiB, counting 64 bytes more for each row. No more than a thirty-second of the memory of the world's smallest voter, or than an issued token's room for receipts | `too_large`, and all are dropped. `reprise import --piecemeal` has no bound |
| One caller's imports whose parts are waiting in a world | 256, and four times that weight | `too_large` for the part that would pass that, and its own import is dropped. The others keep their time. Those of a command that was killed count until they expire, within ten minutes |
| One caller's parts that wait in all of a voter's worlds, with its other large receipts | No more than all callers' leave of a quarter of the voter's memory: an eighth for the first, a sixteenth for the next. And what was on its way when that was reached | `too_large` for that caller's further parts in its worlds, and such a part's import is dropped. The others keep their time, and can be applied |
| Imports in parts that a node is writing | One. Another world that comes to one waits for it | |
| A step of a restore | 20 MiB, and about a million rows or players. A restore brings a player for each KiB of the quota, or 16,384 | `too_large` |
| The inputs of an issued token's unanswered HTTP requests, beyond 8 KiB each | 64 MiB on a gateway, counting 64 bytes more for each row. There is always room for one | `overloaded` |
| One write to a client | 16 MiB of changes, counted once for each query that has them; 4 MiB of the gateway's own refusals | Closed with `too_slow` |
| A session's calls | 4,096, or for a player 1 MiB. One that the client gives up counts until the world has settled it | A deep pipeline [waits](../../docs/reference/limits.md#overload); otherwise `overloaded` |
| A gateway's calls to a world | 32,768, or 64 MiB. The second half is kept for calls of up to 2 KiB, from sessions with fewer than 16 waiting | The same |
| A gateway's HTTP requests and queries | 8,192; 32 queries on a connection | `overloaded` |
| Their plans, types and packed values, if over 16 KiB each | 128 MiB for a gateway, beside the owner's. One world's queries, its calls, or one token may take more while they hold less than is free. A body stays text until its token has been checked, and is packed straight from that | `overloaded` |
| Answers over 64 KiB that are being written as JSON | Four on a node, beside the owner's | They wait |
| A page of [history](../../docs/operate/console.md#history) | 40 transactions of 512 KiB | Their parts are left out |
| Its time, once another is asked for | 30 s | `unavailable` |
| A connection's changes of view | 16 waiting; 1,024 live queries | Closed with `overloaded`; `too_large` |
| Inputs waiting for an entry | 65,536 | Dropped, and repeated by their gateway |
| Calls waiting for their turn | 4 MiB for an account; 64 MiB in all, beyond one small call for each account | The same |
| Uncommitted entries | 32 MiB | The same |
| A replica's unflushed entries | 64 MiB | It takes no more until they are flushed |
| Messages to a peer | 32 MiB | Dropped, and repeated |
| Reads waiting for the primary | 65,536 | They time out |
| Entries with an executor | 4,096 | The rest wait in the log |
| Changes on their way to a view actor | About 16 MiB, or 0.3 s | The executor waits for it |
| A view actor's own copy of the watched rows | 2 KiB for each live query, and a sixteenth of the world's rows up to 128 MiB. It may take all 128 MiB for a second after it has been replaced. Rows that only failed calls have written count too | It is replaced by one that shares the world's |
| Changes during a view's loading | 8 MiB | `throttled` |
| History for resuming views | 32 MiB for each view actor. Beyond the last 3 s, a world's together keep no more than the world's rows weigh, or 1 MiB. That is seen to twice a second, and in a world that has fallen quiet, by its second audit | The view reloads |
| Sessions; their receipts; keyed receipts | 1,048,576; 4 MiB each; and for all three, [a share](../../docs/reference/limits.md#shares-of-memory) | `overloaded`; `overloaded`; `throttled` |

The mailboxes between threads have no bound of their own. What is in them is counted in a row above, except
for changes on their way to a gateway, which it bounds by closing connections.


### Shares of memory

Some kinds of memory outlast the request that caused them. Each has a fixed room, and a caller may hold only a
part of what is still free in it. So one who hoards is refused long before a newcomer is.

| What | Room | A caller may hold | Beyond that |
|---|---|---|---|
| All that waits for clients, beyond 64 KiB each: views, updates and answers by any protocol, and changes of view that wait their turn | For each node, an eighth of its memory, but from 512 MiB to 2 GiB. Those who are not guests have an eighth of that even if guests have taken it all | A sixth of what is free. The guests of an address count as one caller, unless it is trusted | A view or a query is `overloaded` or `throttled`. An HTTP call has run, and gets 504 |
| The receipts of HTTP calls that have an `Idempotency-Key`, kept for ten minutes | For each world, a sixteenth of its quota, but from 128 MiB to 2 GiB. Guests together have half of it, and at most 256 MiB | A player, a sixteenth of what is free, or 16 KiB until twice the room is taken. An issued token, half the room, and all of them one room | `throttled` |
| Sessions, at 512 bytes, and the receipts that they have not acknowledged, at 128 and the result | For each world, 256 MiB each for guests, accounts and issued tokens | A sixteenth of what is free. A session with under 2 KiB may always call. None is opened or returned to once those with no connection take twice the room | `overloaded` |

Updates cannot be refused, and others may fill the room later. So once a caller holds more than is still free, the connections that hold it are closed, a WebSocket with `too_slow`.
Until then a client may read as slowly as it likes.

A small result's keyed receipt weighs about 180 bytes. A call without a key leaves only one bit, and is never refused for want of room.
While a world's nodes have memory to spare, it is *lent* to players whose results take up to 256 bytes, until the world's receipts come to twice their room, or a node's to a quarter of what
[its worlds leave free](../../docs/reference/limits.md#neighbours). Under the default quota that holds over 30,000 keyed calls a second. A call whose larger result has no room is undone, and `throttled`.

The guests of an address that is not trusted also have one share between them: a sixth of what is free for their keyed receipts, and of the room for sessions that are left behind, or 128 KiB.
A call in flight that could return text or a list counts as 64 KiB. Beyond that their new keyed calls are `throttled`, and their connections `overloaded`. A retry still gets its outcome, and a guest whom the game has not seen leave can always come back.

A reducer's result that would be over 8 MiB as JSON is left out of the
answer, which has `"value": null` and a reason in `"omitted"`.


### What is not defended against

[The journal](../bugs/security/N30-not-defended-against.md#limitsmd) says which of these cannot be helped, and which are known issues.

- **Guests' identities are free.** Someone with many addresses, or who keeps many guests past their probation, has many
  accounts. Each may make one costly call before it is known, and they compete with honest callers of the same reducer
  until then. The limits on reading multiply with addresses. A game can refuse guests in `connect`, and a cluster [altogether](../../docs/operate/security.md).
- New guests who share an address with a hostile one wait, and are refused, along with it. A guest is new again after losing both their node and the primary.
- An account that has earned its whole window can spend it at once on calls that loop. That holds up the world for 128 ms of
  metered work, and for longer if the calls are slower than they are metered.
- Each reducer has its own queue, so ten that all loop take ten times as much, if enough accounts take turns.
- `disconnect` always runs, however costly it is. It is paid for only if it uses up its budget, and by those who come back.
- `connect` runs before each of a player's HTTP requests, so keep it cheap. For a call it is throttled like
  the `connect` of a socket. For a query, each nominal microsecond of it counts as ten rows that the player read.
- A disk or a link that is too slow for the load is met only by the fixed bounds, so calls wait long before
  any is refused.
- A token for `eu-*` may create [as many worlds as it was granted](../../docs/operate/security.md#ceilings-and-quotas), each with its quota. If those add up to more than a node has, it can fill the node and stop other worlds there from growing.
- A token for many worlds, with modules that are only just within [the bounds](../../docs/reference/limits.md#compiling), can make another world's new module, or
  its start, wait behind them for a compiler. Worlds that are running do not wait.
- A token's worlds each get a share of the processors, so one with many busy worlds slows the others down, though it stops none.
- A ceiling is a grant of memory too: a call of 1 s can change 1 GB, which every copy holds twice until it has been handed on.
- Under revisions 1 to 4, a call during an upgrade is converted whole before the quota is looked at. An old log keeps that outcome,
  and so takes that time to be replayed. Of the rows beyond the quota, only the keys are kept in memory.
- Two tokens with long queries can keep a third token's large queries waiting for up to a minute. Players' are not held up.
- Slow readers at many addresses shrink the room for other guests' large answers: a hundred can leave it a hundredth, of which a newcomer may take a sixth. Accounts can do the same to everyone.
- Some 50 to 300 addresses, by the node's size, can take nearly all the memory for guests' large views, and thousands of connections that for small ones. New queries are then `throttled`, and the node stays up.
- A view actor opens and closes a large view in slices of about 10 ms or less, and follows the world's changes between them. But a change waits for one slice of each view that has just ended, and in a quiet world for the subqueries, limits and chosen columns of the smaller views that have just begun.
- Some 2,000 to 8,000 guests who call a reducer with the largest result, through a trusted proxy or from enough addresses, can fill a room for receipts. Other guests' keyed calls to that world, unless [a loan](../../docs/reference/limits.md#shares-of-memory) covers them, or their
  new sessions, are then refused until some expire. Accounts, administrators and those who are playing are not affected. Accounts can do the same to other players. The cluster's owner has no bound.
- A player who changes thousands of rows a second that a [wide join](../../docs/guide/sql.md#cost) reaches can have its watchers
  disconnected, though never for good.
