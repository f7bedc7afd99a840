# KN-16. A migration that kept only part of a value needed no `--destroy`

**Found by** reading, while [unused declarations](../../decisions/unused-declarations.md) were being refused.

**How it showed.** A function kept `old.items.len()`, and the items were dropped without consent.

**Cause.** As in [B806](B806-checked-column-is-dropped.md), the macro guessed which columns were kept. A function now declares them, but a Rust module that 495c5681 built still carried the guess as if it were a declaration.
This page first argued that nothing could be done about those, and a second reading refuted that.

**Fix.** The Rust SDK marks its description with one more list of consumed columns than it has tables. From revision 7 (`distrusts_guessed_reads`), the lists of a module without that mark stand for no consent.
Earlier nodes pass over the extra list, so a new module runs on them. A script needs no mark, since TypeScript has always declared.

**Other ways.** `marks_cursors` is true of 495c5681's modules too. A mark after the vocabulary would have made that unreadable to an earlier `reprise generate`.

**Test.** `an_earlier_sdks_guess_that_a_column_is_kept_is_no_consent` in `types/src/upgrade/review/tests.rs`, and `a_guess_that_a_column_is_kept_stands_for_consent_only_under_revision_6` in `sandbox/tests/sandbox/loading.rs`.

**Cost.** Such a module still publishes and runs. But if its migration drops a column, it must be built again with `consumes`, or published with `--destroy`, even where the guess was right.
