# R7. A snapshot of the history that was given up was loaded afterwards

**How it showed.** b had lost its log and kept its snapshots. Started after the loss was accepted, it served 865 where the world had 15. Started before, it voted with an
empty log, then lent its snapshot, and the world never served.

**Cause.** An empty log was taken to be safe, and any proven snapshot could take a log's place.

**Fix.** The survey waits for a copy that is still reading its disk, so its snapshot counts. Once a copy has heard of an era, it uses a snapshot from an earlier
one only if its own committed log has that entry, or the lender's does and the lender follows that era. Any other of its own is set aside.

**Test.** `accepted_losses::a_snapshot_of_the_history_that_was_given_up_is_set_aside_and_not_loaded`, and `a_copy_that_is_loading_is_waited_for` in `actor/src/survey.rs`.

**Cost.** An offer of a snapshot carries an era. A copy that loses its log may set aside, and fetch again, a sound snapshot from before an accepted loss.
