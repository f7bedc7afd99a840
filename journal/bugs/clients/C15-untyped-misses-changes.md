# C15. Rust without bindings, and `reprise subscribe`, missed changes after a column was added

**How it showed.** `on_row` was never called again. After a reload, `subscribe` printed no `delete` for a row that had left, and a
second `insert` for one that had stayed.

**Cause.** `on_row` checked its layout once, and dropped rows that it could not unpack. The cache dropped the rows of a changed
table unannounced.

**Fix.** The cache keeps those rows for one update, each with the table that it was packed for, and `Cache::all_changes` tells
what became of them. Both readers use it. `on_row` finds its columns by name, and the client closes with `outdated_client` if one
is gone or retyped, or the key has changed.

**Test.** Both tests of `conformance::untyped`.

**Cost.** At an upgrade, the Rust client copies its rows of each changed table once. `subscribe` prints an `update` for each of
them.
