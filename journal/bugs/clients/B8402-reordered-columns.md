# B8402. After columns traded places, C++ and Rust read one as another

**Found by** the outside test of the four clients at 2f4e801e.

**How it showed.** A typed query with `every` read 500 gold and 3 gems as 3 and 500.

**Cause.** Its rows are a result of their own, and a result was checked by its types alone and unpacked by place.

**Fix.** Rust reads a struct by name wherever its fields have the columns' names, in results, cached tables and events. Any other type is still read by place, unless it has a column's name in another place. Calls and their results keep that rule too.
The C library gives such a query's rows the shape that the game declared, as it does for `fetch`, and C++'s `as_rows` compares names. So these queries also go on working when a column is added or widened.
[The decision](../../decisions/named-columns.md) has the whole rule.

**Tests.** `conformance/readings.rs`, and `types_agree_unless_one_would_read_other_values` in `sdk/client/src/own_types.rs`.

**Cost.** Rows are copied once more in C, and in Rust only once the columns differ.
