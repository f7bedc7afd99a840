// Mistakes that the type checker must catch. This file is checked, and never run.

import { reducer, t, table, timer } from "@reprise/module";
import { monsters, samples, scores } from "../src/index.js";

// @ts-expect-error A column of 64 bits is a bigint.
samples.get(0)?.u64.toFixed();
// @ts-expect-error The key has two columns.
scores.get("ann");
// @ts-expect-error Only `insert` may leave out the `auto` column.
monsters.update({ name: "", x: 0, y: 0 });
// @ts-expect-error There is no such index.
monsters.by.age.first();
// @ts-expect-error The index has no third column.
monsters.by.place.equal(0).equal(0).equal(0);
// @ts-expect-error A box is of whole numbers.
scores.by.key.within(["a", "b"], [0, 1]);
// @ts-expect-error A float cannot be in a key.
table("a", { columns: { x: t.f32 }, key: "x" });
// @ts-expect-error Only an unsigned column can be numbered.
table("b", { columns: { x: t.i32 }, key: "x", auto: "x" });
// @ts-expect-error A reducer cannot be `async`.
reducer({ async run() {} });
// @ts-expect-error Nor can a timer.
timer(monsters, async () => {});
// @ts-expect-error The result is not of the declared type.
reducer({ returns: t.u64, run: () => 1 });
// @ts-expect-error There is no such argument.
reducer({ args: { x: t.u8 }, run: (_tx, { y }) => y });
