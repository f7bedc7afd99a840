# B3302. A reader that restarted without its flag refused commands, and stopped `recover`

**Found by** the outside check of the fix to KN-24, which caused it. No release had it.

**How it showed.** A reader that is not confined needs `--reader` only to join. After a restart without it, the node refused the token that commands show a reader. `recover` said that it did not answer, and suggested `node lost`.

**Cause.** Commands went by the listed duty, and the node by its flags.

**Fix.** A node that has joined takes its own reader's token unless `node.json` says that it votes.

**Test.** `security::readers::the_token_that_it_is_shown_…` now restarts its reader so. Without the fix, that reader answers 401.

**Cost.** None.
