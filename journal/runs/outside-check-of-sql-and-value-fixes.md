# An outside check of the fixes to SQL, imports, roles, named columns, C++ numbers and prediction

A tester who wrote none of it read the change from 2f4e801e to 9c3f2e11c, and ran a debug build as real nodes, with 2f4e801e as the control. No load was run, and the only fault was a pause of two replicas.

## The finds

| Id | Grade | The fix | What happens | Cause |
|---|---|---|---|---|
| B9901 | 1 | B8805 caused it | `reprise generate` dies if an object that loses a property has a `/** comment */`, or `const [A, B] = [3, // speed …]` has one. `const [A, B, C] = [/* speed */ 3, /* reach */ 4, 5]` predicts `undefined, 3, undefined`. Apostrophes in two comments hide a `this` between them, and the prediction is NaN | esbuild keeps a literal's comments on lines of their own, and `partsOf` and `wordsOf` take them for code |
| B9902 | 2 | B8805 caused it | With `axe = { ...weapon, cost: 5 }`, or `price: weapon.price`, `axe.price()` predicts NaN for 10 | `seesOwner` knows only top-level functions, so `cost` is trimmed |
| B9903 | 2 | B8805 caused it | With `ITEM = { sword: next++, axe: next++, bow: next++ }`, `ITEM.bow` predicts 0 for 2 | An unread property goes with its side effects |
| B9904 | 2 | B8805 missed it | Players still get an unread property if a comment in the object has the word "this", if a nested object's method uses `this`, if its key is `[K.Code]`, or if the variable's name is not ASCII | Each keeps the object or the property, and the guide names none of them |
| B9905 | 2 | B9301 caused it | In C++, `keys & SHIFT` for a `bool` is `bad_arguments` in a call and `bad_query` in a condition, only while the flag is set. It compiles as before | `bool` is checked as a number that holds only 0 and 1 |
| B9906 | 2 | K8-5 caused it | An export of f116f0ee with the text `#WIN!` is refused. Following the refusal's advice stores `'#WIN!` with no error | The row's own sign overrides `--apostrophes remove`, and `needs_mark` does not list that form |
| B9907 | 3 | B9301 missed it | -5 inside a list, a struct or `among` still becomes 4294967291. g++ only warns | Only a parameter that is itself a number is checked |
| B9908 | 3 | GUESS-1 missed it | Through asyncpg, `SET gold = (SELECT value * $1 …)` with 0.5 stores 0, and `WHERE gold * $1 < 10` holds for 100 gold. By PostgreSQL's rules both are whole too | `term_for` looks for an operator only outside subqueries, and conditions are not covered |
| B9909 | 3 | B8702 caused it | `gold` is narrowed, then widened, and then another column is converted. A client from after the narrowing that reads only `gold` is closed | `for_clients` tells every form before the latest, even one that it had excepted |

2f4e801e is right in each case that a fix caused. B9909 errs safely: in that history 2f4e801e gave the oldest client wrong values, and now it is closed.

## What held

- **The finds' own scripts,** 21 runs, each gone for the reason that its page gives: B8402 (C++), B8403, B8506, B8507, B8701 to B8706, B8805, B8809 to B8811, B9101, B9104, B9107, B9301 and B9305.
- **SQL.** About 50 statements with remainders, `ORDER BY value`, outer names and `EXISTS` in writes, on both builds. 29 writes with parameters through asyncpg and pg8000: no whole argument was newly refused or rounded, even above 2⁵³. 14 forms of `DATE_TRUNC` in Tokyo's zone.
- **Publishes.** Twelve random histories of six publishes each, read by a TypeScript client of every version, by named column and by whole row. None read another meaning, and none was closed needlessly. Four chosen histories found B9909; the same checker finds wrong values in all four on 2f4e801e.
- **Roles.** Four ways for a zero to become a period were refused, and three honest publishes with functions went through.
- **C++.** Bit-fields, atomics, unscoped enums, `vector<bool>`, braces, options and floats compile and commit. `as_rows` reads a sample with a struct, a list and an option.
- **Imports.** This release's plain exports come back whole, as do the rows of earlier ones that have no such text as B9906's.
- **The console,** in Chromium. Sorted samples keep their order and position as queries are switched. A write that was reloaded beside two frozen replicas stayed listed, and ran once.

## Costs that a user may not expect

- `const [W, H] = SIZE`, or `const { w = 5, h } = C`, is refused if a prediction uses only the first name. The guide does not say so.
- In the console, `SET zone = 1`, then `= 0`, then `= 1` leaves 0. The third asks first, but then shows "done" and "Rows written: 1".
- Outside UTC, `DATE_TRUNC` of a subquery is refused if only that subquery's condition has a `timestamptz`.

## Leads

- Failed formulas with no closing mark are still stored: `#YOK`, `#HIÁNYZIK`, `#NENÍ_K_DISPOZICI` and `Chyba:502`. No spreadsheet in those languages was run.
- On the pruner alone: a regular expression with a quote hides `this` as comments do; `__proto__` and a static method act as in B9902; a numeric key and `function f({ a } = R)` keep a secret.
- A move of `due` compares counts of overdue rows, so one row that is made late can hide behind another that no longer is. This was only read.
- A function that turns an empty optional period into 0 is accepted, since the role is not new. Its timer was not watched.
- Not run: the Rust and C# clients, clients of 2f4e801e against the new nodes, and a cluster of mixed releases.

## The tests that the change alters

| Test | As strict? |
|---|---|
| `prediction.rs` | Yes. Its two reducers now share an array, since the pattern is divided, and it asserts the same refusal and that no file is written. The new tests only search the text for words, and none runs a trimmed prediction or has a comment, which is how B9901 to B9903 passed |
| `roles.rs` | Yes. The refused row was due at time 0, and is now a second late, which is nearer the boundary. The accepted row is a minute late in both columns, where it was a second. Two cases are added |
| `meaning.rs` | Stricter: the same assertion, now for the Rust client too |
| `console-changes.js` | Yes. The exact count of two entries and the final sum of 1,103 stay. It no longer checks that a change that ran leaves the list unasked, which was the bug. Nothing checks the limit of 50, or that a change in doubt outlasts it |
