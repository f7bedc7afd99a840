# B707. `$1::date` was ignored for a timestamp in binary

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `DELETE … WHERE began < $1::date`, with noon, also removed that morning's rows.

**The cause.** The argument had become a bare number before the cast saw it.

**The fix.** It keeps its type, and the cast takes it back to midnight. See [the decision](../../decisions/typed-arguments.md).

**The test.** `an_argument_keeps_the_type_that_it_was_sent_as`, in `cluster/prepared.rs`.

**What it cost.** None.
