# B4807. After a plain widening, a query that names the column gives an old client another type

**Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** `gold` grew from `u32` to `u64`. For `SELECT id, gold FROM item`, an old TypeScript client got `9n` for `9`, and C#'s `(uint)row["gold"]` threw. The number is right. [B4801](B4801-rust-result-is-misread.md) is Rust's part.

**Cause.** A result of its own is unpacked by the types that the node sends with it. Bindings have no type for it to be narrowed to.

**What was tried.** The description of such a result was read on a real node. It has each column's name and type, and nothing of where the column comes from: `SELECT id AS gold` is described just as a `u32` column `gold` is. [B4803](B4803-converted-column-in-a-query.md)'s search of the query's words is enough to refuse by, but not to convert by: a total or a column under another name would be missed, or narrowed to a namesake's type. Refusing would close clients that the plan says carry on. Keeping the types that a result first had helps only until the game next starts. No code was written.

**What would do.** The node could say which column each result's column comes from, which changes the protocol and all three clients. Totals would also need the rule for their types in each client.

**Fix.** A value reaches a game in the type that it expects, or the game gets an error. A client closes with `outdated_client` if a live result of its own selects a column whose type has changed in that language: any wider number in C#, and a `number` that has become a `bigint` in TypeScript. A one-off query by raw SQL is refused likewise, and now also for a converted column, which only typed and live queries checked. Only the words before `FROM` count, and `*` counts for every column. So `SELECT name FROM item ORDER BY gold` carries on.

**Cost.** A widening now closes clients that it did not, such as one with a leaderboard of `name, gold`, and the publish does not ask first, since a node does not know a client's language. Having the node name each result column's source would let those carry on. That is listed for [minor version 3](../../decisions/protocol-minor-3.md).

**Tests.** `conformance::growth::a_result_of_its_own_never_gives_a_game_a_number_of_another_type`, and `a result of its own may not select a column that has become a bigint` in TypeScript's own tests. Both were seen to fail.

**Script.** `tests/known-bugs/prediction-6/b5304_needless_close.mjs`, with `wider`, shows what is left.
