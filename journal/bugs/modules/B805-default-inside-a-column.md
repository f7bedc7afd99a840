# B805. A `default` inside a struct or an option was ignored in silence

**Found by** the outside test of modules, upgrades and timers, and as B1211 by the outside test of a studio's work.

**How it showed.** `t.struct({ food: t.u32.default(100) })` gave every row 0, and the plan had no note.

**Cause.** Every type has `default` and `was`, but only those of a column's outermost type were described to the node.

**Fix.** The SDK describes the inner ones too, each under its path. From revision 7 the review stops an upgrade that adds such a field with no migration function, and says what to write. Otherwise the plan notes the declaration.

**Other ways.** Refusing them as the script loads would break a module that uses one type both as a column and as a field. Honouring them would need new rules for widening a struct.

**Test.** The last of `sdk/typescript-module/tests/tests/migrations.test.ts`.

**Cost.** None.
