# B8810. In the login queue's recipe, a player who reloaded the page was let in without a seat

**Found by** a studio's trial of the recipes at 2f4e801e.

**How it showed.** `waitForSeat` resolved at once, and the seat then went to the next in the queue.

**Cause.** Seats belong to sessions, but the page took any seat of its player for its own.

**Fix.** A seat has its ticket's number, and the page waits for that one. Passing the seat to the new session would be kinder, but two open tabs would then share one.

**Test.** The end of `tests/prediction/recipes.js`.

**Cost.** One more column.
