# B804. The plan renamed a column, and the upgrade emptied it

**Found by** the outside test of modules, upgrades and timers, and as B1202 by the outside test of a studio's work.

**How it showed.** A release renamed an optional column with `was`, and had a migration that began with `...old`. Every value became null.

**Cause.** With a function, `was` moves no data, and the engine packed a missing property as null.

**Fix.** A renamed column that the function leaves out takes its value from its old name. Any other optional value that a migration leaves out or gives as `undefined`, at any depth, fails the upgrade. `update` and `upsert` refuse a missing property too. `insert` does not, since it erases nothing.

**Left.** The fix is in the SDK, so a module must be built again.

**Test.** Two in `sdk/typescript-module/tests/tests/migrations.test.ts`, and one for writes in `projects.test.ts`.

**Cost.** A script that `tsc` would refuse, for leaving an option out of an `update`, now fails there.
