# B3209. A restore that loses nothing is refused for a match that has come and gone since its point

**Open.** **Found by** the outside check of the second fixes to restores.

**How it showed.** The command advised `--with`, which fails for a match that had no module by then. Only `--accept-loss` got past it.

**Cause.** Since [KN-13](KN-13-lone-restore-undoes-one-side.md), every later peer counts, as a match may have passed something on.

No fix was tried. It would replay each such match, and count that one's own peers in its place.

**Test.** `tests/known-bugs/operator-4/b3209_lossless_restore_is_refused.py`.
