# B3203. The last message of a match that had just ended is lost if its key was used again

**Open.** **Found by** the outside check of the second fixes to restores.

**How it showed.** Two matches had one key in the last interval before a cluster's loss. `restore --all` exited with 0, and the hub never got the first one's stake back. The same was true of any such match if the hub was restored alone first.

**Cause.** Only the last life of a name is compared, and a lone restore passed over every deleted peer.

**What was fixed.** A lone restore now compares the deleted peers that ended late enough to know more than it does. The check's script was run for that, and it has no test in the project's harness.

**What is left.** Two worlds cannot come back under one name, so the restore should fail and name the earlier life. No fix for that was tried.

**Test.** `tests/known-bugs/operator-4/b3203_ended_match_loses_its_message.py again`.
