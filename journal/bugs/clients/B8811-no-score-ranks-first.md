# B8811. In the recipe for ranks, a player with no score was ranked first

**Found by** a studio's trial of the recipes at 2f4e801e.

**How it showed.** `rank()` gave 1 to a newcomer.

**Cause.** No score is higher than null.

**Fix.** The recipe watches the player's own row too, and gives no rank without it.

**Test.** `tests/prediction/recipes.js`.

**Cost.** One more query, by primary key.
