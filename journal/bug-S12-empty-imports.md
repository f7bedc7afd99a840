# S12. Empty imports into a table of a wide type filled the nodes

**How it showed.** Imports of no rows, 80 at once on each node, took the nodes to 2.5 GB, broke their links and killed one.

**Cause.** Each import carried its table's columns, here 1 MB, and counted as no bytes. Encoding a type also cloned it.

**Fix.** An input counts as its encoded length ([X6](bug-X6-restore-of-empty-rows.md)). Columns that take over 4 KiB are logged as their hash, in one column
whose name no table can have, so old imports read as they did. A type is encoded without being cloned.

**Tests.** `cluster/tenants/entries.rs`, and `world/tests/scenarios/bulk.rs` for an import that meets other columns.

**Cost.** A new form of an import in the log, which an older binary would refuse.
