# KN-16. A migration that kept only part of a value needed no `--destroy`

**Found by** reading, while [unused declarations](../../decisions/unused-declarations.md) were being refused.

**How it showed.** A function kept `old.items.len()`, and the items were dropped without consent.

**Cause and fix** are those of [B806](B806-checked-column-is-dropped.md): the macro guessed which columns were kept, and a function now declares them.

**Left.** **Open** for a Rust module that 495c5681 built. It carries the guess as if it were a declaration, so it must be built again.
This page first argued that nothing was left, and a second reading refuted that: a node could ask for `--destroy` unless the module shows that its SDK no longer guesses.
No module shows that yet. `marks_cursors` was looked at, but it is true of 495c5681's modules too. The fix needs a new marker in both SDKs' descriptions and a rule that goes by the revision, and has not been built.

**Test.** `a_migration_consumes_only_the_columns_that_it_declares` in `sdk/macros/src/tests.rs`. `an_earlier_sdks_guess_that_a_column_is_kept_is_no_consent` in `types/src/upgrade/review/tests.rs` is expected to fail.
