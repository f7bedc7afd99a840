# B4906. A lone restore that is cut as its world opens leaves a template or a match without its terms

**Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 restores no terms at all ([B619](B619-templates-and-matches-lost.md)).

**How it shows.** `restore --world arena` dies between its last step and the request that makes it a template. A second run says that the world is live, although BAK-7 says that a restore can simply be run again. The world is no template. Likewise a match is no match, and so never expires.

**Cause, as read.** `restore_alone` in `cli/src/backup/transfer.rs` gives the terms after opening the world, with no mark such as a joint restore has.

**Fix.** A restore's [record](../../decisions/restores-by-record.md) has the terms, and the directory creates the world with them in one transaction. The request that could be cut no longer exists,
so the finder's script could not set its scene.

**Test.** `restore_records::a_template_is_one_from_its_creation_wherever_its_restore_is_cut_short` finds the terms before the world's first step. It was not run without the fix, since the old command
sends no filling at which to cut it. The script showed the bug at f116f0ee.

**Cost.** None beyond the record's. A *copy* of a template still gets its terms in a last request.
