# B9935. A prediction was wrong if an unread property drew from the same counter

**Found by** the outside check of samples and jobs. [B8805](B8805-prediction-ships-a-secret.md)'s fix caused it, and no release had it.

**How it showed.** With `{ sword: new Item(), axe: new Item(), bow: new Item() }` and ids from a counter, the bow's id was predicted as 0, and was 2. So it went with `ids.next()` and `roll(seed)`.

**Cause.** An unread property stays if working it out changes what clients have. That test followed plain functions and named variables, but no class, method or argument.

**Options.** Keeping every property that has a call would be simplest, and would give players `code: hash("…")`.

**Fix.** The test follows classes and objects whose methods are called. An object changes if such a method writes to `this`, or if it is named beside a function that writes to an argument.
Writing the test showed the opposite mistake: the declaration of an arrow function or a class passed for a change to it, so `trim("SECRET")` was kept. A declaration is now no change. `all = { a } = object` now counts as reading the whole object.

**Left.** The test reads text, so it can still miss a change through an alias. A value that begins with `function` and goes on to be a condition is taken for a function.
The same check found B9936, which is [B8804](B8804-prediction-has-other-constants.md) again: whole declarations that share a counter.

**Test.** `an_unread_property_stays_if_working_it_out_changes_what_a_prediction_reads`, and a case in each of the two tests before it, in `cluster/prediction.rs`.

**Cost.** Such a property reaches players.
