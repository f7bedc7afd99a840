# N84. Rows that a flipped bit had spoiled made the simulator panic, and a PostgreSQL connection

**How it showed.** Seed 8011028 broke `no breakdown`. A bit had flipped in a row's text on one copy, and a query found that row before the audit did. The simulator panicked as it turned the rows into JSON.

**Cause.** A query passes on text that it has no need to read. The server's HTTP side fails such an answer with `malformed`, but the simulator's stand-in for it took every row to fit its columns.
That was the simulator's fault: such a copy [may answer wrongly until it is caught](../../../docs/reference/guarantees.md#their-limits), and in this seed it is caught.
The server's PostgreSQL side made the same assumption, and its panic would have ended that connection.

**Fix.** Both now fail the query with `malformed`. In the simulator such rows still break `no breakdown`, unless they come from the node that it has corrupted, in an answer that it was already keeping from the caller.

**Test.** `a_query_of_a_row_that_a_flip_has_left_malformed_fails_and_harms_nothing` in the simulator, and `a_row_that_a_flipped_bit_has_left_malformed_is_an_error` in the server.
At first the scenario `flipped_row_is_asked_for` itself panicked in 24 seeds of 200, as it tried flips on a scratch copy and met one in a key's length. It now passes over those,
and `the_search_for_a_flip_that_spoils_a_text_passes_over_those_that_spoil_a_table` plays it with the random game.

**Cost.** None.
