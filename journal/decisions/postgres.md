# PostgreSQL's protocol

The plan was a port of its own, served by `pgwire`'s handlers. Neither survived reading the crate.

**Its messages, and our own loop.** `pgwire` 0.45's server accepts a query of up to 1 GB, gives a stranger 60 s,
and keeps any number of statements and portals for a connection; none of that can be set. Here any guest has a
password. So we take its messages alone, with no features, and the session is ours: about 250 lines, every one
of whose collections has a bound.

**The public port.** PostgreSQL's first message begins with a short length, so with a zero, and neither HTTP nor
TLS can. One peeked byte saved a flag, a second listener, a second check that it is not public by oversight, and a
second address for each node in the directory. The limits on strangers came with the port.

**No second set of rules.** A session keeps its token and sends it with each query, as HTTP does. That is why
revoking a token ends a session's reading with no code for it.

**Arguments are never SQL.** Writing them into the text would have been shorter, and would have put quoting in
charge of security. They go to the parser as values instead, and take the type of the column that they meet; the
same meeting tells a driver what to send. While writing that we saw that `IN ($1, $1, …)` would copy one argument a
thousand times, so arguments count towards the query's length at each mention.

**A side effect.** Rows for HTTP used to be turned into JSON on the gateway's thread, where a large result held up
players. This protocol wanted them packed, so now they leave the gateway packed for both.

**One driver is not enough.** `psql` and Rust's driver, which the tests use, passed. Tried by hand, `psycopg2` did
too, but `psycopg` 3 sends `DEALLOCATE` after a rollback, and `asyncpg`'s pool sends four statements at once when a
connection is given back. Both are understood now.
