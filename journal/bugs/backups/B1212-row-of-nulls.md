# B1212. A row of nulls was lost when a plain export was imported

**Found by.** The outside test of a studio's daily work.

**How it showed.** `--replace` deleted it.

**The cause.** It looked like a spreadsheet's empty row, and was skipped.

**The fix.** It is exported with `\N` in its first cell. Where every column may be null, an empty row is refused.

**The test.** `a_row_of_nulls_comes_back`, in `cli/src/tables/round_trips.rs`. It uses the new writer, so the failure was shown only by the find's script.

**What it cost.** None.
