# B9953. During an upgrade, `node lost --accept-loss` could tell one voter and leave its world stuck

**Found by** the outside test of the fix to [B9702](B9702-node-lost-begins-no-era.md), which caused it. No release had it.

**How it showed.** The command raised the floor of the upgraded voter, and then failed at one of the earlier release. If the operator went on with the earlier command, the directory had no primary, and `recover` found nothing to do.

**Cause.** The voter that had been told would not vote, and the other, which was the one to judge, did not know why.

**Fix.** The command first sends every such voter an entry that any log has, which changes nothing. If one refuses, none has been told, and the error says to upgrade it.
A node that fails between the two requests still leaves one voter told. Running the command again mends that.

**Test.** None in the repository, since it takes two releases. The finder's script was run again.

**Cost.** One more request to each such voter.
