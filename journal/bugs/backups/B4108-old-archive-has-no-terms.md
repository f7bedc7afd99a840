# B4108. A template from an archive of revision 6 comes back as no template

**Open.** **Found by** the outside check of the operator's tools at b27bd50b. It is what is left of B619.

**How it showed.** A cluster of 495c5681, or one that was held at revision 6, was lost. `restore --all` exited with 0, and `world match` was then `forbidden`. By reading, its restored matches never expire.

**Cause.** A world's terms are archived only from revision 7.

**Why it has no fix.** Such an archive does not have the terms. The changelog has the step. The command could also say that it does not know them, which was not built.

**Test.** `operator-1/b4108_old_archive_has_no_terms.py` is expected to show it.
