# B1923. A line that was added to an export overwrote a player's new row

**Found by.** The outside test of clients and connectors.

**How it showed.** The administrator and the counter both chose id 2, and Bob's item was gone.

**The cause.** A line without a stamp could overwrite anything.

**The fix.** From revision 7 it overwrites nothing if other lines of the transaction have stamps. With `--piecemeal`, a piece that has only added lines is still not checked.

**The test.** `a_line_that_is_added_to_an_export_overwrites_no_row_that_was_made_meanwhile`, in `cluster/inputs.rs`.

**What it cost.** Clearing one line's stamp no longer forces it. `--overwrite` does.
