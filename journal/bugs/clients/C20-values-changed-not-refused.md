# C20. Half a surrogate pair, or a number too large for an `f32`, was changed and not refused

**How it showed.** The calls committed, with U+FFFD and with infinity.

**Cause.** The languages' own conversions replace what they cannot hold.

**Fix.** TypeScript and C# refuse such text with `bad_arguments`, and in a query with `bad_query`. A C# look-up by it finds
nothing. TypeScript and JSON refuse a finite number that would become an infinity, also when it is given as text. In SQL such a
number now lies just short of infinity, where it was equal to it.

**Test.** `conformance::values::a_value_that_its_column_cannot_hold_is_refused` and
`a_number_beyond_every_float_is_never_taken_for_an_infinity`.

**Cost.** One more pass over each string that TypeScript or C# sends. Calls that relied on the change are refused.
