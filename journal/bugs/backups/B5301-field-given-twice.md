# B5301. A JSON object that named a field twice kept the last value

**Found by.** Following a lead of the outside test of SQL and its connectors.

**How it showed.** Importing `{"id":1,"balance":5,"id":2}` overwrote account 2. The same held for an import or a call over HTTP, and for `reprise call`.

**The cause.** The node's reader wrote over the first value on purpose, to agree with the library's tree, which the command uses. So a reader accepted input that it did not use.

**The fix.** The node's reader refuses a second value, at any depth. Wherever a user's rows or arguments become a tree, `json::parse` does so: files, cells of CSV, values in SQL and the words of `reprise call`.

**The test.** `json_that_names_a_field_twice_is_refused`, in `cluster/inputs.rs`. A unit test in `types/src/json/read.rs` asserted that the last counts, and now asserts the refusal.

**What it cost.** The command parses each JSON row three times.

A second reading accepted the replaced test.
