# B5303. An old TypeScript client's `filter` misses rows whose value has gained an optional field

**Open.** **Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. It is what remains of [B4809](B4809-plain-variant-gains-a-field.md), and dae2a5ad has it too.

**How it shows.** The variant `Gold` gains an optional `tip`, and a row gets one. An old client's `filter({ by: { tag: "Gold" } })` finds only the rows with no tip, while its query finds all. So it is for a struct: `filter({ by: { x: 1 } })` misses `{x: 1, tip: 3}`. The plan says that clients carry on (RUN-14).

**Cause.** `Index` in `sdk/typescript/src/rows.ts` makes its keys by the live type. So a field that the bindings do not know counts, and is taken to be null in what is sought.

**No fix was tried,** for lack of time.

**Test.** `operator-1/b5303_old_filter_misses_grown_rows.py` in `tests/known-bugs` is expected to show it.
