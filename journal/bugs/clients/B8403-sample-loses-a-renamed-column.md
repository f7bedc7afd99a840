# B8403. A typed query with `every` lost a renamed column, and was not told

**Found by** the outside test of the four clients at 2f4e801e.

**How it showed.** In TypeScript, `row.gold` became `undefined`, with no error.

**Cause.** The node calls such rows a result of their own, so the check of whole rows was skipped.

**Fix.** Each client knows the form of a typed query with `every`, and checks all of that table's columns. See [the decision](../../decisions/named-columns.md).

**Tests.** `a_renamed_column` and `a_dropped_column`, in `conformance/readings.rs`.

**Cost.** None.
