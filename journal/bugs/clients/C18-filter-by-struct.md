# C18. TypeScript's filter on a struct matched every row

**How it showed.** `filter({ at: { x: 9, y: 9 } })` gave every row.

**Cause.** An index's key was made with `String(value)`, which is `[object Object]` for every struct and variant, and flattens
lists.

**Fix.** The key spells out the whole value, with its fields in order of their names. C# and Rust key by packed values already.

**Test.** `conformance::values::typescript_filters_by_the_whole_of_a_struct_a_variant_or_a_list`.

**Cost.** None.
