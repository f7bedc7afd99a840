# B617. `bisect --from` skipped the rest of a tick

**Found by** the outside test of the operator's tools.

**How it showed.** `--thorough --from 8` said that the condition already held at 11, where the search began.

**Cause.** The replay skipped whole inputs.

**Fix.** It stops before the input that has the point. `bisect` tests from the point itself, and `replay` compares the whole input. A span that ends before it begins is refused.

**Test.** `trading::a_search_that_begins_within_an_input_tests_the_rest_of_it`, in `crates/past`.

**Cost.** Such a point takes up to two more replays from the snapshot.
