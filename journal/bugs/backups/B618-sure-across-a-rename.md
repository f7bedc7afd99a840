# B618. Across a rename, `bisect` and `history` were sure of a wrong answer

**Found by** the outside test of the operator's tools.

**How it showed.** `bisect` blamed the publish for a row that was forged before it. `history --row` found nothing, and exited with 0.

**Cause.** A state in which the query named nothing counted as one in which it was false.

**Fix.** That holds only if the state has no name that the fitting schema lacks. Otherwise the commands fail and say where to split the search, or `bisect` reports that it began at the publish.

**Not done, or failed.** The query is not translated across the rename.

**Test.** `bisecting::nothing_is_claimed_of_the_states_in_which_a_column_had_another_name`, in `crates/past`.

**Cost.** A publish that drops one column and adds another is treated as a rename.
