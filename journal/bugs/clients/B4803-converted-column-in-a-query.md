# B4803. An old client read a converted column through named columns, and filtered by it in a join

**Found by** the last outside check of clients, beside [B1907](B1907-converted-column.md). 495c5681 has it too.

**How it showed.** A function multiplied `gold` by 1,000 and widened it. An old client that watched `SELECT id, gold FROM item` read 9,000 for 9, and a join on `gold > 100` found a row that it should not. RUN-14 says that it is closed.

**Cause.** Clients held their bindings only against a table whose whole rows were in the view, since the node names no other.

**Fix.** All three look for the names of a converted column and of its table among a query's words: when it enters the view, when the view outlasts an upgrade, and when a typed query runs once. Text in quotes does not count, unless the query may have a comment. Nor does a function's name ([B5304](B5304-count-closes-an-old-client.md)). Having the node list the columns that a query reads would be exact, but changes the protocol.

**Not checked.** SQL that runs once, whose answer carries its types and uses no bindings. A program without bindings has nothing to compare.

**Tests.** `conversions.rs` in the Rust client's `tests/core`, `cache.test.js`, and `Refusals.cs` in the conformance suite. None needs a node, and each was seen to fail.

**Cost.** An old client also closes if its query names the converted table and has the column's name for something else, such as the other table of a join. One pass over each query's text as it enters the view (reasoned).

**A test changed.** `background.js` gave `query` a string, which its types forbid, and which worked only by chance. It now calls `sql`, with the same text and checks.
