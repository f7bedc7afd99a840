# B4109. A feed of a quiet table cannot resume past the retention

**Open.** **Found by** the outside check of the operator's tools at b27bd50b. 495c5681 has it too.

**How it showed.** `changes --tables item --after CURSOR` ran every few seconds while only other tables changed. Once the last change of `item` was older than `--archive-retention`, it failed, and said that the recording does not go back so far.

**Cause.** A cursor is printed only with a change of a wanted table, so it does not advance.

**No fix was tried.** A line with only a cursor would do, and every program that reads a feed would have to expect it.

**Test.** `operator-1/b4109_quiet_feed_cannot_resume.py` is expected to show it.
