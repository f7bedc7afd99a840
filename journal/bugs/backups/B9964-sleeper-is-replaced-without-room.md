# B9964. A sleeping world is replaced although its successor has no room

**Fixed.** **Found by** the outside check of checked restores.

**How it showed.** Two worlds slept beside one that had grown to its cap. The check passed, and the restore deleted one sleeper and could not fill its successor.

**Cause.** A node keeps room for only its largest sleeper. Waking the world took the node over its limit, which it reports as nothing left. [B8302](B8302-replacement-does-not-fit.md)'s check added the world's whole size to that.

**Fix.** A node that has nothing left, or on which the old world sleeps, gains only as much as the directory's weights of its other worlds leave. Those count every sleeper, so such a node may refuse a world that would just have fitted.

**Test.** The scenario `a_world_frees_no_more_room_than_the_others_leave…`.
