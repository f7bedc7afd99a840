# U14. Under random flips a world's time once ran 36 minutes ahead

**How it showed.** It was seen once, in 17,000 blind flips. In another run the archive gained a second life of the world's name.

**Cause.** By reading: 36 minutes is 2³¹ microseconds. No hash covers a world's time, and the primary's clock never goes back, so one flip
in the executor's time, in its report of that, or in the primary's last reading went into every later entry.

**Fix.** Each of those three is kept twice and compared when it is used. A difference has the copy rebuilt, or the process exit. **The
second life is not explained.** It would follow from a flip in the name under which the archivist writes, which is not guarded.

**Test.** `a_flipped_bit_does_not_throw_the_time_ahead` and `a_time_in_which_a_bit_has_flipped_is_not_built_on`.

**Cost.** A few comparisons for each entry.
