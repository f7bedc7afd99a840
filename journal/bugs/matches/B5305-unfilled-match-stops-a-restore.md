# B5305. A match that was refused as too large fails `restore --all`

**Open.** **Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. dae2a5ad has it too. 495c5681 did not refuse such a match.

**How it shows.** A token with a quota of 1 MB asks for a match of a 1.6 MB template, and gets 413. The cluster is lost before the match expires. `restore --all` fails for the match, and so for the template and the worlds that trade. A drill of the live cluster fails too. The manual says that worlds with no module yet are left out. Naming the match in `--except` gets round it.

**Cause.** `may_be_unopened` in `crates/past` returns false once it sees a `Restoration::Open` in the log, though the world refused it. So the match is taken for opened, and `find_among` in `cli/src/backup/plan.rs` forgives its lack of a module only if `--at` is a time.

**No fix was tried,** for lack of time.

**Test.** `core-4/b5305_unfilled_match_stops_a_restore.py` in `tests/known-bugs` is expected to show it.
