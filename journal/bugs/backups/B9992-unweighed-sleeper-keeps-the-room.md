# B9992. Small sleeping worlds hide the want of room from a replacement

**Fixed.** **Found by** the outside check of the later fixes to restores.

**How it showed.** In [B9964](B9964-sleeper-is-replaced-without-room.md)'s scene with sleepers of 15 MB, `--replace` again deleted a world that it could not fill.

**Cause.** That fix believed the directory's weights, which lag by up to 16 MiB or a quarter.

**Fix.** A node that has nothing left now counts its other worlds as heavy as they can be. So it may refuse a world that would have fitted, and the operator must then make room first. The exact figure needs each node to report how far over it is, which is a new message between peers, and was not built.

**Test.** The scenario `nor_are_the_others_taken_to_be_as_light_as_they_are_listed`.
