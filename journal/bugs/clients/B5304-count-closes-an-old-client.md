# B5304. `COUNT(*)` closes an old client once a column named `count` is converted

**Open.** **Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. [B4803](B4803-converted-column-in-a-query.md)'s fix caused it, and dae2a5ad does not have it.

**How it shows.** A function converts `item.count`. An old client that watches only `SELECT COUNT(*) AS n FROM item` closes with `outdated_client`, in all three languages. A comment with the word does it too. By reading, so does any column that is named like a word of SQL.

**Cause.** `wordsOf` in TypeScript, `CheckQuery` in C# and `check_query` in Rust take every word of a query for a name.

**No fix was finished in time.** Leaving out a word that `(` follows would mend the likeliest case.

**Test.** `operator-1/b5304_count_closes_an_old_client.py` in `tests/known-bugs` is expected to show it.
