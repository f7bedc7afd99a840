# B714. `lasted / 1_000_000` divided by 1

**Found by.** The outside test of SQL and its connectors.

**How it showed.** The result was in a column named `_000_000`.

**The cause.** The tokenizer ends a numeral at its last digit, and the rest passed for an alias.

**The fix.** A word straight after a numeral is refused. The check is in the parser and not the lexer, since a published rule such as `level>5AND shown` must still load.

**The test.** `nothing_may_follow_a_numeral_unseen`, in `query/tests/stories/constants.rs`.

**What it cost.** A query needs a space in `5AND`.
