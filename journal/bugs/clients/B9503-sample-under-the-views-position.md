# B9503. A watch with `EVERY` showed changing rows under a position that never moved

**Found by** the outside test of the pages at 2f4e801e.

**How it showed.** Four different values all stood at one position, in the console and in `reprise subscribe`.

**Cause.** Both showed the view's position, which a sample does not move.

**Fix.** Both show the sample's own.

**Test.** `tests/browser/console-queries.js`.

**Cost.** With several queries, the positions that `subscribe` prints rise for each query, and not from each line to the next.
