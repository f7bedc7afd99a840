# KN-16. A migration that kept only part of a value needed no `--destroy`

**Found by** reading, while [unused declarations](../../decisions/unused-declarations.md) were being refused.

**How it showed.** A function kept `old.items.len()`, and the items were dropped without consent.

**Cause and fix** are those of [B806](B806-checked-column-is-dropped.md): the macro guessed which columns were kept, and a function now declares them.

**What is left** is no slip. `consumes(items)` is the author's word that the column may go, as `--destroy` is. A module that an earlier SDK built carries the guess as if it were that word, and a node cannot tell them apart, so it must be built again.

**Test.** `a_migration_consumes_only_the_columns_that_it_declares` in `sdk/macros/src/tests.rs`.
