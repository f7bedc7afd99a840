# Declarations about an upgrade that have no effect

## The problem

A migration function ran only if its argument had exactly the world's columns. With one field's type wrong it was passed over: `total` became 0, and
`gold` and `silver` were dropped. `--destroy` was no warning, since the right function needed it too. With the fields in another order it took no flag at
all. A misspelt `was`, a `was` onto a name that exists, and a second function that fits were passed over in the same way.

Passing over is needed, though. A function stays in the source after it has run, and one module serves worlds of several ages.

## Telling a slip from a leftover

| Option | Against |
|---|---|
| Refuse any function that does not run | Every applied migration blocks the next publish |
| Match by name, and convert what can be converted | It changes what old logs do, and it guesses. It does nothing for a misspelt field |
| Refuse one that is "close" to the world's table | The commonest leftover, `ore: u8` for a table that now has `ore: u32`, is as close as a slip |
| Record in the world which functions have run | A world that was created at version 2 has run none |
| **Ask whether the live module has the same declaration** | The gateway needs the live module's former names, which now travel with its catalog |

So the rule is: a declaration that the live module also makes is left over, and is only listed. A new one that has no effect stops the publish if there is
a change that it could have been meant for. The check runs in the gateway, for `--plan`, and again in the world, from revision 6.

Three honest cases broke my first version of that:

- **A rollback** to a release whose function has since been removed. The function is new to the world, but the table already shows its work. That now counts as left over.
- **An enum** that the old struct shares with the live code gains a variant. The comparison now allows that.
- **The fault test's own module.** `witness-3` has a function for worlds on edition 2, and a `default` for those on edition 1. A function that takes all the
  world's columns and one more that is unknown to both tables is for a later version. It is only listed, provided that nothing is dropped or retyped and each new column has
  an explicit default.

At first there was no flag to override a refusal, since a function that takes the world's exact columns always settles it. A review found five honest publishes
that were still refused: two rollbacks and three skipped versions. No finer rule can let them in. Rolling `id gold gems` back to a release whose function folds `silver`
into `gold` has the very shape of misspelling a field. A rollback is also made in haste, from a built file, and removing a `was` as the message advised would lose data in the
fleet's other worlds. So `--allow-unused NAME` waives one declaration, and allows no loss. It travels in the publish's list of consents, so the log's format is unchanged.
A flag that waived them all would end up in scripts, as `--destroy` did.

A function that changes no column is listed and does not stop the publish: nothing is lost, and such a function was documented as doing nothing. A `default` never
stops one either. If it did, adding a forgotten default for the rest of a fleet would be refused by the canary that already has the column.

## Consent for columns that a function consumes

My first version needed no `--destroy` for any column that a running function is given. An existing test showed the mistake: `orchard-4` takes `height`
in its old struct, ignores it with `..`, and so loses it. Every old column has to be in that struct, so being there means nothing.

| Option | Against |
|---|---|
| Any column that is passed | Deleting a column by accident, in a release that migrates another, loses it with no flag |
| Run the function on changed rows, and see whether the result changes | A guess, from values that the function may reject |
| An attribute that lists what is consumed | The right function would still be refused until it is annotated |
| The macro notes the names in the function's source | `Metals { tin: 0 }`, `old.bank.tin`, an unused binding or `ensure!(old.tin < 100)` each let `tin` be lost with no flag |
| **The macro follows the old row's fields into the result, from the last statement back** | A function that hands its whole argument to a helper still needs `--destroy` |

It errs on the safe side, as do modules that were built with an earlier SDK: they need the flag as before. It cannot see that a value which goes into the result
is only partly kept, as in `old.items.len()`. That is the function's own meaning, and the plan still lists the column.

## A snapshot in the middle

A restore used to check consent again as it rebuilt a conversion. With a rule that depends on the revision, an upgrade that was let in at revision 5 could have
made a snapshot at revision 6 unloadable. A conversion is now judged once, when it begins.

## A retry's value

A receipt of dce1050 has no type. After an upgrade the world showed its value as the unit type, which is `null` in JSON, and so did any value that did not fit
its type. Both now say `omitted`. Showing it under the live type would be right more often than not, and wrong in silence when the type has changed.
