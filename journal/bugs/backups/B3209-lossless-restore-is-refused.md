# B3209. A restore that lost nothing was refused for a match that had come and gone since its point

**Found by** the outside check of the second fixes to restores.

**How it showed.** The command advised `--with`, which fails for a match that had no module by then. Only `--accept-loss` got past it.

**Cause.** Since [KN-13](KN-13-lone-restore-undoes-one-side.md), every later peer counts, as a match may have passed something on.

**Fix.** Such a peer is replayed, and its own peers count in its place.

**Test.** `lone_restores::a_world_that_has_come_and_gone_since_the_point_counts_only_for_what_it_passed_on`.

**Cost.** Those replays, one at a time.
