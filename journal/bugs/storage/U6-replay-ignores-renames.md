# U6. `replay --expect-same` ignored whatever was renamed

**How it showed.** A candidate that paid twice passed, once its table or column was renamed with `was`.

**Cause.** Tables and columns were paired by name, and what had no partner was left out without a word.

**Fix.** They are paired by the upgrade's plan. What is dropped or gets another type is named, and fails `--expect-same`. A result of another type is another answer, whatever its bytes.

**Test.** `what_is_renamed_is_compared_and_what_cannot_be_is_named`, in the stories of `past`.

**Cost.** A candidate that drops a column no longer passes the gate.
