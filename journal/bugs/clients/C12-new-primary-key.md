# C12. After a change of key no client reported an error, and Rust's tables lost rows

**How it showed.** A key went from `id` to `(id, slot)`. Rust held one row of three, and in the others `get(1)` picked one.

**Cause.** Bindings were checked only by their columns.

**Fix.** Bindings state each table's key. A table in the view that has another closes the client with `outdated_client`, in all
three.

**Test.** `conformance::upgrades::a_client_is_told_that_it_is_outdated_when_a_table_in_its_view_has_another_key`.

**Cost.** Rust's `Shape` has a new field, so bindings must be generated again to build with the new crate. Games that are built
already are as they were.
