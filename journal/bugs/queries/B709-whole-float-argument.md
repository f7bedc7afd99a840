# B709. The argument 100.0 divided as the integer 100

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `DELETE … WHERE gold / $1 < 0.5` removed everyone below 100.

**The cause.** The declared type was dropped, and every parameter was taken for an integer.

**The fix.** A float or a numeric stays one. With no declared type, the text `100.0` is refused where an integer is expected, as in PostgreSQL. See [the decision](../../decisions/typed-arguments.md).

**The test.** `an_argument_keeps_the_type_that_it_was_sent_as`, in `cluster/prepared.rs`.

**What it cost.** `SET gold = gold / $1` with a float is refused, since the result may not be whole.
