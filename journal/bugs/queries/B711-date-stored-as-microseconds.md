# B711. A date that was given for a text column was stored as microseconds

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `SET note = $1` stored `1801353600000000`. Bytes lost their `\x`, and 1.10 its zero.

**The cause.** Each argument became text without its type.

**The fix.** A value is stored in a text column as PostgreSQL writes it. Where we would write it differently, as for a timestamp, it is refused. See [the decision](../../decisions/typed-arguments.md).

**The test.** `an_argument_keeps_the_type_that_it_was_sent_as`, in `cluster/prepared.rs`.

**What it cost.** An argument that is declared as a number can no longer be compared with a text column.
