# U14. Under random flips a world's time once ran 36 minutes ahead

**How it showed.** It was seen once, in 17,000 blind flips. In another run the archive gained a second life of the world's name.

**Cause.** By reading: 36 minutes is 2³¹ microseconds. No hash covers a world's time, and the primary's clock never goes back, so one flip
in the executor's time, in its report of that, or in the primary's last reading went into every later entry.

**Fix.** Each of those three is kept twice and compared when it is used. A difference has the copy rebuilt, or the process exit. The
second life would follow from a flip in the name or the life under which the archivist writes, or in the epoch of the entry from which it takes
the era. Those are now kept twice too. Neither sighting could be repeated, so both causes are known only by reading.

**Test.** `a_flipped_bit_does_not_throw_the_time_ahead`, `a_time_in_which_a_bit_has_flipped_is_not_built_on`,
`a_flipped_bit_does_not_give_a_world_a_second_life` and `an_entry_is_not_taken_for_one_of_another_era`.

**Cost.** A few comparisons for each entry.
