# B701. A time's offset was dropped if it had a fraction of a second

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `DELETE … WHERE began < '2027-01-31T12:00:00.25+09:00'::timestamptz` removed 12 rows in place of 3.

**The cause.** `humantime` skips whatever follows a fraction. SQL, imports and `--at` each read times for themselves, and only `--at` guarded against that.

**The fix.** All three use `query/src/sql/time.rs`, which has `chrono` read the whole text. A `timestamptz`, a CSV cell and `--at` honour an offset. A `TIMESTAMP` with one is refused, since PostgreSQL would ignore it. `chrono` was chosen over `jiff` because the server already links it.

**The test.** `a_times_offset_is_honoured_or_refused`, in `query/tests/stories/constants.rs`.

**What it cost.** Digits beyond the microsecond are rounded, and no longer cut.
