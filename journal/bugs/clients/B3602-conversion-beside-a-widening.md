# B3602, B3603. A plain widening hid a conversion from clients, or was taken for one

**Found by** the outside check of clients at 38b04800. The fix to [B1907](B1907-converted-column.md) caused B3603, which no release had.

**How it showed.** `ore` grew from `u16` to `u32`, and a later function turned kilos into grams in a `u64`. A client of the first release showed 9,000 for 9 kilos (B3602).
In another game a function only filled a new column. When `ore` later grew with no function, such a client closed, though the plan had said that it carries on (B3603).

**Cause.** The rule compared the bindings with the function's argument for equality, and then with the live table. It never asked what the function itself had changed.

**Fix.** A client looks for a function whose argument it can read, and in which the column has another type than it has now. A function that has left the module is told with today's type in each column that it left alone.
The plan asks for each column whether any client would close.

**What failed.** Telling clients a former function's own result would have been plainer, but every client checks that a function gives the live row.
A function that stays in the module while a column grows does retype it, for a world that has yet to run it. Going by its earliest form would spare those clients, but would miss a conversion after a rollback. So the plan asks for `--break-clients` there.

**Tests.** `nor_one_that_had_grown_before_a_function_converted_it` in the conformance suite, and `conversions::a_function_that_left_a_column_alone_…`. Both were seen to fail.

**Cost.** Remove a table's old functions before widening one of their columns, or the publish needs `--break-clients`.
