# C23. Some names gave C# bindings that did not compile, and one closed the TypeScript client

**How it showed.** C# failed on an enum with the variants `Value` and `Payload`, and on a table `slot` with a column `slot_columns`.
A key named `__proto__` closed the TypeScript client.

**Cause.** C# lets no member share the name of its class, and two generated names were not checked for that. JavaScript takes an
assignment to `__proto__` as a change of prototype.

**Fix.** Such a payload or class gets an underscore. TypeScript defines that field instead of assigning it, and bindings write it as
`["__proto__"]`.

**Test.** `gamut` has all three names, so every conformance player is compiled against them, and
`conformance::values::typescript_takes_a_key_named_proto_for_a_column_like_any_other`.

**Cost.** None. No name changes in bindings that compiled before.
