# B4906. A lone restore that is cut as its world opens leaves a template or a match without its terms

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 restores no terms at all ([B619](B619-templates-and-matches-lost.md)).

**How it shows.** `restore --world arena` dies between its last step and the request that makes it a template. A second run says that the world is live, although BAK-7 says that a restore can simply be run again. The world is no template. Likewise a match is no match, and so never expires.

**Cause, as read.** `restore_alone` in `cli/src/backup/transfer.rs` gives the terms after opening the world, with no mark such as a joint restore has.

**No fix was tried.** A lone restore could keep the same mark until the terms are given.

**Test.** `operator-1/b4906_cut_before_the_terms.py` in `tests/known-bugs` is expected to show it, and with `match` for a match.
