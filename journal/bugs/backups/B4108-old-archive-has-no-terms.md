# B4108. A template from an archive of revision 6 came back as no template, and nothing said so

**Found by** the outside test of the operator's tools.

**How it showed.** A cluster of 495c5681, or one that was held at revision 6, was lost. `restore --all` exited with 0 and no note, and `world match` was then refused.

**Cause.** A world's terms are in the directory, and are archived only from revision 7 ([B619](B619-templates-and-matches-lost.md)).

**Fix.** The terms cannot be brought back, since those archives never had them. A name such as `fair--k` hints at a template, but not at its limits or at who made the match, and a guess could let guests make matches.
So a restore or a drill from such a life says that, and what to do, and the manual states the limit.

**Test.** `old_releases::a_restore_says_that_a_releases_archive_does_not_know_its_templates`.

**Cost.** One more small read for each restored world, by reasoning.
