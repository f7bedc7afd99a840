# B1116. The simulator wanted a new copy from a node that could not know of it

**Found by** seed 940002062 of b27bd50b.

**How it showed.** A world was created just before two of the directory's voters died for good. It served on two voters. The third had just rebooted, and never made its copy.

**Cause.** The check was wrong. A process makes copies only once it has served the directory, since an old listing could bring back a copy that it has dropped. The planted bug `trust-old-listing` is the lack of that rule, and FLT-2 owes copies only while the directory serves.

**Fix.** While the directory is down for good, a voter owes no copy if it has none and its present process has never served the directory. Every other voter owes what it did.

**Test.** The seed passed with this change alone. It has no scenario.
