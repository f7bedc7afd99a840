# B1923. A line that was added to an export overwrote a player's new row

**Found by.** The outside test of clients and connectors.

**How it showed.** The administrator and the counter both chose id 2, and Bob's item was gone.

**The cause.** A line without a stamp could overwrite anything.

**The fix.** From revision 7 it overwrites nothing if other lines of the file have stamps.

The first fix looked only at the transaction, so with `--piecemeal` a piece that had only added lines was not checked. The command now reads as far as the file's first stamp before it sends anything, and sends such a piece with `is_export`.
Remembering earlier pieces would not have done, since a sorted sheet may begin with its added lines.

Reading twice needs a copy of a pipe. That showed a cousin: a pipe that was named as a file, as `<(…)` does, gave its rows to the first of several worlds and none to the others. It is now copied too.

**The test.** `a_line_that_is_added_to_an_export_overwrites_no_row_that_was_made_meanwhile`, `a_piece_of_only_added_lines_overwrites_no_row` and `a_pipe_that_is_named_as_a_file_reaches_every_world`, in `cluster/inputs.rs`.

**What it cost.** Clearing one line's stamp no longer forces it. `--overwrite` does. `--piecemeal` parses a file without stamps twice.
