# B3203. The last message of a match that had just ended was lost if its key was used again

**Found by** the outside check of the second fixes to restores.

**How it showed.** Two matches had one key in the last interval before a cluster's loss. `restore --all` exited with 0, and the hub never got the first one's stake back. The same was true of any such match if the hub was restored alone first.

**Cause.** Only the last life of a name is compared, and a lone restore passed over every deleted peer.

**Fix.** Two worlds cannot come back under one name, so `--all` names such a match and takes `--accept-loss`. A lone restore compares the deleted peers that ended late enough to know more than it does.

**Test.** `restore_sequels::an_ended_match_whose_key_was_used_again_does_not_lose_its_last_message_unnoticed`. The lone restore was tried only with the check's script.

**Cost.** The earlier lives of each restored or newly ended match are looked up.
