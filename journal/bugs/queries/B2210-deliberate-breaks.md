# B2210. Some statements that worked are refused, or store another value

**Costs of [B1207](B1207-half-typed-write.md), [B712](B712-division-in-set.md), [B711](B711-date-stored-as-microseconds.md) and [B714](B714-numeral-with-a-tail.md), which are kept.** The outside test of the fixes, beside the last release, listed them:
a piped write without its semicolon, `SET rating = gold / 2`, a fraction for a parameter that has no type and divides an integer, a number compared with text, and `7AND`.

Each needs an upgrade step. The error for the fraction now advises a cast. A float can be stored in a text column again.

**A second reading** kept them. Only the division changes a result in silence. The earlier manual already said that a value is "as in a report", and a report divided integers then too, as PostgreSQL does.
Refusing the statement would therefore break the program that followed the manual, to spare the one that did not. That manual also said that a query in a script ends at `;`, and has no example of a piped write.
