# B9504. Lanternfall shows a dead connection as healthy, and then reports too short a gap

**Open.** Found by the outside test of the web pages at 2f4e801e.

**How it showed.** Drop a player's traffic silently, and walk. The lamp stays green for 6 to 12 s while the avatar stands 12 tiles from where others see it. The log then says "after 322 ms" of a gap of 11 s. It takes an ordinary fault.

**Cause, as read.** The page's `link.js:13` counts from when the client gave the node up, and not from its last answer.

**A fix to try.** Count from the last answer, and turn the lamp once answers are overdue.

**Script.** None yet. The steps above are for a test in `tests/browser`.
