# D25. `bisect --until 'SELECT max(name) …'` said that it never held

**How it showed.** There was such a row.

**Cause.** Every total was taken for a number that must not be zero, so text never counted.

**Fix.** A total holds if it is neither null nor zero.

**Test.** `a_total_that_is_not_a_number_holds_once_there_is_one`, in the stories of `past`.

**Cost.** None.
