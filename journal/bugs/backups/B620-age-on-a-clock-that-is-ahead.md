# B620. While a world's time was ahead, `--at '5s ago'` went back by the whole error

**Found by** the outside test of the operator's tools.

**How it showed.** The restore exited with 0 and 1 of 22 writes.

**Cause.** An age was counted on one clock and compared with another.

**Fix.** An age is refused if a segment that the store already had by then has a later time. For a data folder, it is refused if the log ends in the future.

**Not done, or failed.** Converting the age by the store's dates was rejected, since a store whose clock is behind would then keep the very damage that was to be undone.

**Test.** `restore_plans::an_age_is_not_counted_on_a_clock_that_was_ahead`.

**Cost.** A few requests for dates. A store whose own clock is over 3 s behind has ages refused too.
