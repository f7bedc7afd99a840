# B1907. An old client went on reading a column that a migration had put in other units

**Found by** the second outside test of clients.

**How it showed.** A function turned kilos into grams, and `u16` into `u32`. The client showed 9,000 for 9 kilos, and the plan said that clients carry on.

**Cause.** Clients and the plan compared types alone, and took this for a number that had grown.

**Fix.** A client's schema already has the migration functions. All three clients now close with `outdated_client` if one takes a table as their bindings know it, and one of those columns has another type now. The plan uses the same rule.

**Left.** **Open** for a column that keeps its name and its type, and once the function has left the module. Nothing in the schemas then shows the change. Closing clients at every function would break those that are promised to outlast a new column. The script is `converted_column same`.

**Test.** `a_client_does_not_read_a_column_that_a_migration_function_has_widened` in the conformance suite, and the plan in `crates/types/src/upgrade/review/tests.rs`.

**Cost.** A client also closes if the function only widened the column.
