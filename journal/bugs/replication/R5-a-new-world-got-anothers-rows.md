# R5. Once the directory had gone back, a new world got another's id and rows

**How it showed.** A world was created in the part of the directory that was then lost. The next world got its id, and served its rows to another tenant. A token whose
revocation was lost worked again.

**Cause.** Ids are counters, which went back with the log, and a copy was known by its id alone.

**Fix.** A forced primary of the directory logs `begin_era` before any other input, and answers no read until its configuration, which comes later, is committed.
That rule raises the counters of worlds and nodes to the era times 2³², and revokes every issued token, since nothing says which revocations were lost. A copy records its
world's nonce, and is set aside if its row has another, or if it has no row in a later era.

**Test.** `accepted_losses::a_directory_that_goes_back_repeats_no_id_revives_no_token_and_erases_no_world`. The log's model test writes nonces. No test has a row with
another nonce, which the leap leaves no known way to bring about. The simulator's `directory_loses_entries` checks the ids and the tokens.

**Found in review,** by reading: an input that arrived along with the last vote was logged before `begin_era`. That now comes first in the copy's turn. The simulator checks that of every era, and its scenario
`inputs_press_on_a_new_era` has an input waiting in each of the winner's turns.

**Cost.** Tokens must be issued again after any accepted loss in the directory, even if nothing was lost. The log has a new record, and the directory a new rule.

**The original case, run again.** Its three scripts are now refused while d, e and f are away. With those brought back (two scripts) the old world was kept; with them declared lost (two) they exited on their return. The new world never had the old one's rows.
