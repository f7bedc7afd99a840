# B4901. `restore --with` brought a world back beside a peer that had undone their trade

**Found by** the outside test of the operator's tools.

**How it showed.** A hub went back to before a shop that had traded with it. The shop's restore was refused, with the advice to use `--with`. That exited with 0, and a coin was doubled and another lost.

**Cause.** Only live worlds were asked where they had left their histories. The worlds of the plan were compared with each other's present histories, and not with those that they came from.

**Fix.** `--with` fails if one of its worlds has heard from another's forebear beyond where that was left. A world that has since heard from the successor is excused, since that loss was accepted when the successor was made.

**Other ways.** Taking the world back to agree is not possible for one that began after the point, and would undo play that no one asked to undo.

**Test.** `restore_peers::a_world_is_not_restored_with_a_peer_that_has_undone_their_messages`.

**Cost.** A world whose peer went back with `--accept-loss`, and which has not heard from it since, takes that flag for their next joint restore (reasoned).

**Since.** [B5402](B5402-accepted-loss-is-asked-again.md) widens the excuse to any later life. [B5403](B5403-with-misses-an-undone-trade.md) and [B5404](B5404-with-an-earlier-life.md) are cases that this fix missed.
