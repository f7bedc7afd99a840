# B1901. A date minus 30 was 30 microseconds earlier

**Found by.** The outside test of clients and connectors.

**How it showed.** `DELETE … WHERE began < '2027-01-31'::date - 30` took the last month too.

**The cause.** A date became a bare number.

**The fix.** It keeps its type, and arithmetic that PostgreSQL would count in days is refused. Counting days was rejected, since statements that add microseconds to a date would silently change their meaning.

**The test.** `a_times_offset_is_honoured_or_refused`, in `query/tests/stories/constants.rs`.

**What it cost.** `DATE '…' + 3600000000` must be written with `TIMESTAMP`.
