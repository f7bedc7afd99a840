# B1303. A world whose poison was the second of several outcomes could not be rewound

**Found by** the outside test of stores and rewinds.

**How it showed.** `rewind` ran the poison itself.

**Cause.** That of [B616](B616-position-between-outcomes.md).

**Fix.** The same.

**Test.** That of B616.

**Cost.** None.
