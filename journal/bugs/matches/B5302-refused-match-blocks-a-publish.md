# B5302. A match that was refused as too large stops every publish to its pattern, and each attempt keeps it from expiring

**Open.** **Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. On dae2a5ad the command fails too, but has published to the template by then. Since [B4701](B4701-publish-empties-a-match.md)'s fix it touches no world.

**How it shows.** A token with a quota of 1 MB asks for a match of a 1.6 MB template, and gets 413. A publish to `vale*` retries for 10 s, and says that the match is still being filled. Four attempts over 64 s all failed, though the match should expire after 5 s. It does once it is left alone.

**Cause.** `visit_match` in `api/src/steps.rs` counts the refused plan as a use, which restarts the expiry. The command passes over only a match that has gone.

**No fix was finished in time.**

**Test.** `core-4/b5302_refused_match_blocks_a_publish.py` in `tests/known-bugs` is expected to show it.
