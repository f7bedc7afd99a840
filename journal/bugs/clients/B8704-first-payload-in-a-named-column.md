# B8704. When an enum got its first payload, a named column turned from text into objects

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** In TypeScript, `"Calm"` became `{ tag: "Calm" }`, so `mood === "Calm"` was false for every hero.

**Cause.** A named column was checked only for conversions, and for numbers that had become `bigint`s.

**Fix.** It gets the check that a whole row's columns get, in every client. See [the decision](../../decisions/named-columns.md). The column keeps its values, so the world retires nothing, and a client of 2f4e801e still has this fault until its bindings are generated again.

**Test.** `an_enums_first_payload`, in `conformance/readings.rs`.

**Cost.** A query that only tests such a column closes its client too.
