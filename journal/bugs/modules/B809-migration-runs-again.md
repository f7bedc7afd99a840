# B809. A migration that stayed in the source ran a second time

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** One release added a column and turned kilos into grams. The next dropped the column, and a third added another. 9 kilos became 9,000,000 grams.

**Cause.** A function was chosen by the columns alone, and the table had come back to them.

**Fix.** From revision 7, a plan never runs a function that the live module has too, with the same name and argument. The publish stops and asks: `--allow-unused` passes over it, and a new name runs it.

**Other ways.** Passing over it with only a note is wrong as often. If a release in between has converted the rows back, the schemas are the same and the function must run.

**Left.** After a rollback to a release that lacks the function, publishing it again runs it again. That release reads the rows in the old unit, so the rollback must convert them back.

**Test.** `a_function_of_the_live_module_does_not_run_again_when_the_columns_come_back` in `crates/types/src/upgrade/review/tests.rs`.

**Cost.** Such a publish needs a flag.
