# B9991. A closing that is confirmed just before the record of `restore --replace` is lost

**Open.** **Found by** the outside check of the later fixes to restores.

**How it shows.** A link holds the command's record back, and `world close` is run meanwhile. Both commands exit with 0, and the new world is open. 2f4e801e does the same. A closing before the command is kept.

**The promise.** DOC-92: a restored world is closed if the world that it replaces is. It takes two commands at once. Without the link, the gap runs from the second plan to the record.

**Cause, as read.** `terms::settle` reads the old world's settings when it plans. The fence does not stop a closing, and the directory does not compare the record's terms with those of the world that it removes.

**Test.** `operator-6/b9991_closing_amid_a_replacement.py` in `tests/known-bugs`.
