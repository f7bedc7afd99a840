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
