# B1907. An old client went on reading a column that a migration had put in other units

**Found by** the second outside test of clients.

**How it showed.** A function turned kilos into grams, and `u16` into `u32`. The client showed 9,000 for 9 kilos, and the plan said that clients carry on.

**Cause.** Clients and the plan compared types alone, and took this for a number that had grown.

**Fix.** A client's schema already has the migration functions. All three clients now close with `outdated_client` if one takes a table as their bindings know it, and one of those columns has another type now. The plan uses the same rule. [B3602 and B3603](B3602-conversion-beside-a-widening.md) corrected it.

At first that lasted only while the module had the function. A world already records the reducers that upgrades take away, so it now adds such a function to the schema that it tells clients, under a name of its own.

**Left at revision 7.** It was open for a column that keeps its name and its type, and no fix exists without a new declaration. Take two games with the same function, which multiplies `ore` by 1,000 and fills a new column.
One has changed its units, and the other has made its veins richer. Their modules, rows and clients are the same byte for byte, so the database must treat them alike, even if it watches which values change.
The second game's clients read the truth, and are promised to outlast a new column. The first must say what it means, and renaming the column does that. An upgrade reducer or an `UPDATE` can change units just as silently.

**The second fix.** So the world asks. From revision 8, an upgrade fails if a function changes a value of such a column, unless `--reuse` names it. See [the record of retired names](../../decisions/retired-names.md).

**Test.** `a_client_does_not_read_a_column_that_a_migration_function_has_widened` in the conformance suite, and the plan in `crates/types/src/upgrade/review/tests.rs`. `cluster/conversions.rs` has the function that has left, and the command. `names::a_function_changes_a_column_that_keeps_its_name_and_type_only_with_consent` was seen to fail with the feature off.

**Cost.** A client also closes if the function only widened the column.

A second reading did not refute the argument.
