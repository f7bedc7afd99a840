# B5203. A drained copy gave up its unsent log when free disk fell under 2 GiB

**Found by** the outside check of the fix for [B4601](B4601-removed-copies-keep-their-memory.md), which caused it. No release has it.

**How it showed.** The archive was away, 230 KB of writes were confirmed, and all three voters were drained. Free disk then fell to about 1.6 GiB, and they emptied their spools. The archive was left with a gap. dae2a5ad keeps those entries in its log.

**Cause, as read.** A copy that withdrew moved its debt from its log to its spool, which is cleared when the disk has too little to spare, however small it is.

**Fix.** B4601's fix is undone. By reasoning, another try could spool only once such a copy is wanted again.

**Test.** None in CI, since the code has gone. The finder's `drained_in_debt.py`, with `drain wait shrink wait`, is kept for that try.
