# STALL-1. A world's two voters differed, and the third node did not settle it

**Found by** [a long sweep of seeds](../../runs/two-hundred-thousand-seeds.md), once, in seed 40056769 of edd49b40. That commit was not kept, so it is not proven that the seed had the cause below.

**How it showed.** A change that gave up node 3's seat in the directory took effect after two power cuts, with node 3 running. Node 2's copy then went wrong. All three stopped, and 17 s later node 3 still had no seat. No answer was wrong.

**What failed to show it.** `directory_is_disputed_on_two_seats` passed 150 seeds. It also passed 16 with a snapshot after every entry, which was meant to leave a rebooted node with no agreed directory, and so no goal.

**Cause.** A node asks for a seat only if the world's goal names it, and the goal of a world in dispute never changed. The directory could give no order, and any other world's primary stopped reporting it, which left it out of every plan.
So if the goal named a joiner that had died, the world stayed down beside sound nodes.

**Fix.** A directory whose two voters differ seats any node that may vote, whatever the goal, as it already did after `node lost`. That also covers a node that knows of no goal. Any other such world is still reported, so its repair goes on.

**Test.** The scenarios `directory_is_disputed_and_its_joiner_is_dead` and `game_is_disputed_and_its_joiner_is_dead`, each of which failed in every seed without its half. The planted bug `dispute-waits-for-an-order` is the first again.

**Cost.** The node that steps in may not be the one that was planned, so the directory's seat may move once more.
