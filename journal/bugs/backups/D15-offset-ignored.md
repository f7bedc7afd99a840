# D15. `--at` ignored a time's offset if the time had a fraction

**How it showed.** `--at 2027-01-05T03:23:20.173+02:00` was read as UTC, two hours late.

**Cause.** The parser takes any offset after a fraction for zero.

**Fix.** An offset that is not zero is refused, as it already was without a fraction.

**Test.** `a_time_with_an_offset_is_honoured_even_if_it_has_a_fraction`, in `cli/src/past/mod.rs`. Offsets have been honoured since [B701](../queries/B701-offset-dropped.md).

**Cost.** None.
