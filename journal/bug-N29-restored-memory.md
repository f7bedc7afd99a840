# N29. A machine that is restored with its memory is not noticed

**This is open, and no fix has been tried.**

**How it showed.** By reading. The limit's argument was that only a counter that cannot be rolled back could tell. Most hypervisors offer one, as a generation id.

**Cause.** A node reads none.

**A fix to try.** Where there is one, keep it in the mark, and read it before each vote and acknowledgement. Where there is none, the limit stands.

**Test.** None.
