# B5304. `COUNT(*)` closed an old client once a column named `count` was converted

**Found by** the outside check of fixes. It came of the fix of [B4803](B4803-converted-column-in-a-query.md), and no release has it.

**How it showed.** A function converted `item.count`. A client that watched only `SELECT COUNT(*) AS n FROM item` closed with `outdated_client`.

**Cause.** All three clients took every word of a query for a name.

**Fix.** A word that `(` follows at once is a function's name, and is left out.

**What is left.** A converted column that is named like another word of SQL, such as `desc`, or that a comment names, still closes the client. That is within B4803's cost, and never a wrong answer.

**Tests.** One more case in each of B4803's tests. Those of Rust and TypeScript were seen to fail without the fix.

**Cost,** reasoned. None.

**Script.** `tests/known-bugs/prediction-6/b5304_needless_close.mjs`, with `word`, shows what is left.
