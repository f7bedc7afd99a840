# B8809. In the matchmaking recipe, a player who reloaded the page was never paired

**Found by** a studio's trial of the recipes at 2f4e801e.

**How it showed.** A player reloaded and sought a rival. Five seconds later they were no longer seeking, and were not told.

**Cause.** The end of any of a player's sessions deleted their row.

**Fix.** The row names its session, and goes only with that one.

**Test.** The end of `tests/prediction/recipes.js`.

**Cost.** One more column.
