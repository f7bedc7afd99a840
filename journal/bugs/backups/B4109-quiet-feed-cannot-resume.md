# B4109. A feed of a quiet table cannot resume past the retention

**Open.** **Found by** the outside check of the operator's tools at b27bd50b. 495c5681 has it too.

**How it showed.** `changes --tables item --after CURSOR` ran every few seconds while only other tables changed. Once the last change of `item` was older than `--archive-retention`, it failed, and said that the recording does not go back so far.

**Cause.** A cursor is printed only with a change of a wanted table, so it does not advance.

**No fix has been built.** Three were weighed.

- *A line with only a cursor.* Every program that reads a feed would have to expect it, and the SQL form would need a row for it.
- *A `reset` once the tables have been quiet for a quarter of the retention,* which the snapshots' periods show. No program would change, but a large table of static data would be sent whole every few days, even to a feed that never stops.
- *A `reset` when the cursor has expired.* That would hide the changes that a reader which was really away has missed.

The first is the best, and is a change to the feed's format.

**Test.** `operator-1/b4109_quiet_feed_cannot_resume.py` is expected to show it.
