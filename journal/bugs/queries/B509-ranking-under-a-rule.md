# B509. Under a visibility rule, a ranking that was filtered and sorted by one column had the wrong rows

**Found by** the outside test of clients and views.

**How it showed.** `WHERE level = 1 ORDER BY level DESC, points DESC LIMIT 1` gave a player their own cloaked ship, and not the best. Live, the node could then patch a row that it had never sent, which closed the client (B510).

**Cause.** The player's own rows are merged into those of an index that gives the order. The planner leaves a column that `=` fixes out of that order, so the index is in order only among the rows that pass. The merge compared with the others too.

**Fix.** The merge compares only with rows that lie in the scan's region.

**Other ways.** With the new queries alone, 400 seeds found nothing: a table had at most seven rows, and few agreed in any column. That stream's tables now have up to 16, with mostly three values in a column.

**Test.** The generated tests have a fourth stream, `ranking.rs`, whose queries test columns that they also sort by. Two of the live tests failed with it, at seeds 43 and 195.

**Cost.** One more test of a row, for each own row that is placed.
