# B9993. Many sleeping worlds bar the replacement of one that has run away

**Fixed, for a successor that is much smaller.** **Found by** the outside check of the later fixes to restores.

**How it showed.** A world grew from 4 MB to its cap, beside more sleepers than fit. `restore --replace` back to 4 MB was refused for want of room.

**Cause.** Since [B9964](B9964-sleeper-is-replaced-without-room.md), a node with nothing left was judged by the weights of all its worlds, asleep or not.

**Fix.** Such a node can be over by no more than the rest of its machine's memory and one sleeping world. Whatever the old world frees beyond that is sure too.

**Left.** Both bounds are cautious, so on such a node a successor of nearly the old size is refused although it may fit. The operator can delete the world, and then restore it. To be exact, each node must report how far over it is.

**Test.** The end of the scenario `nor_are_the_others_taken_to_be_as_light_as_they_are_listed`.
