# B5303. An old TypeScript client's `filter` misses rows whose value has gained an optional field

**Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. It is what remains of [B4809](B4809-plain-variant-gains-a-field.md), and dae2a5ad has it too.

**How it shows.** The variant `Gold` gains an optional `tip`, and a row gets one. An old client's `filter({ by: { tag: "Gold" } })` finds only the rows with no tip, while its query finds all. So it is for a struct: `filter({ by: { x: 1 } })` misses `{x: 1, tip: 3}`. The plan says that clients carry on (RUN-14).

**Cause.** `Index` in `sdk/typescript/src/rows.ts` makes its keys by the live type. So a field that the bindings do not know counts, and is taken to be null in what is sought.

**Fix.** An index makes its keys from only the fields that the bindings know (`valueText` in `matching.ts`). A value is still checked against the live type, so one that was taken from a row can be sought as it is. The result of a query of whole rows had the same fault, since it did not know the bindings' types. It now shares its table's.

**Test.** `rows are found whatever they hold in fields that the bindings lack`, in `sdk/typescript/tests/cache.test.js`, which was seen to fail.

**Cost.** One more search of a type's fields for each field of an indexed struct (reasoned).
