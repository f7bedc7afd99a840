# B4807. After a plain widening, a query that names the column gives an old client another type

**Open.** **Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** `gold` grew from `u32` to `u64`. For `SELECT id, gold FROM item`, an old TypeScript client got `9n` for `9`, and C#'s `(uint)row["gold"]` threw. The number is right. [B4801](B4801-rust-result-is-misread.md) is Rust's part.

**Cause.** A result of its own is unpacked by the types that the node sends with it. Bindings have no type for it to be narrowed to.

**What was tried.** The description of such a result was read on a real node. It has each column's name and type, and nothing of where the column comes from: `SELECT id AS gold` is described just as a `u32` column `gold` is. [B4803](B4803-converted-column-in-a-query.md)'s search of the query's words is enough to refuse by, but not to convert by: a total or a column under another name would be missed, or narrowed to a namesake's type. Refusing would close clients that the plan says carry on. Keeping the types that a result first had helps only until the game next starts. No code was written.

**What would do.** The node could say which column each result's column comes from, which changes the protocol and all three clients. Totals would also need the rule for their types in each client.

**Test.** `operator-1/b4807_result_changes_its_type.py` is expected to show it.
