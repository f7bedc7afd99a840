# B9937. One row with a huge float ends a sampled query that squares it

**Found by** the outside test of the fix for [B9303](B9303-nan-disconnects-watchers.md). 2f4e801e has it too. **It is open.**

**How it shows.** A player walks to `x = 1e200`. Every watcher of `ORDER BY (x - 7) * (x - 7) … EVERY 100 MS` is closed with "a number is out of range", and the query is refused until that row changes.

**Cause.** An overflow of finite floats is an error, as it is in PostgreSQL, and as an overflow of integers is. A sample that fails ends as a sum that does not fit does.

**To try.** A query could take such a result as an infinity, while a write went on refusing it. That departs from PostgreSQL, and leaves integers and division by zero as they are. It has not been tried.

**Test.** `prediction-6/b9937_overflow_ends_a_sample.mjs` in `tests/known-bugs`. The last lines of `a_formula_of_a_nan_or_an_infinity_sorts_last_and_only_an_overflow_fails` show today's behaviour.
