# B803. A migration function could write to tables, and the writes vanished

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** A function in TypeScript moved gold to another table with `insert`. The upgrade went live, with that table empty and the column gone.

**Cause.** Functions run on empty tables, which are rolled back. Rust gives them no `tx`, but in TypeScript tables are global.

**Fix.** From revision 7 the sandbox ends a migration function that uses a table, an event, a session or the seed, and so the upgrade fails. That holds for modules that are already built, and `try` cannot catch it. A conversion that is under way begins again when the revision rises. The engine does the same for the clock.

**Test.** `a migration cannot run …` in `sdk/typescript-module/tests/tests/migrations.test.ts`.

**Cost.** One more test of a flag in each import that names a table.
