# N26. A guest finds a hidden value by what a query costs

**This is open, and no fix has been tried.**

**How it showed.** Under the rule `cloak <> 1`, 2,000 hidden rows had one value of an indexed column. Of eight joins on that column, only the one that guessed it was too costly.

**Cause.** The hidden rows that an index leads to count towards the query's limit.

**A fix to try.** Let a player's conditions choose only an index that holds just the rows that the rule shows them, and otherwise read the whole table. That costs speed.

**Test.** `tests/known-bugs/queries/hidden_value_by_cost.py`, which is expected to fail.
