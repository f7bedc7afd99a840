# B5305. A match that was refused as too large fails `restore --all`

**Found by** the outside check of the fixes to matches, webhooks and clients at d514e858. dae2a5ad has it too. 495c5681 did not refuse such a match.

**How it showed.** A token with a quota of 1 MB asks for a match of a 1.6 MB template, and gets 413. The cluster is lost before the match expires. `restore --all` fails for the match, and so for the template and the worlds that trade. A drill of the live cluster fails too. The manual says that worlds with no module yet are left out. Naming the match in `--except` gets round it.

**Cause.** `may_be_unopened` in `crates/past` returns false once it sees a `Restoration::Open` in the log, though the world refused it. So the match is taken for opened, and `find_among` in `cli/src/backup/plan.rs` forgives its lack of a module only if `--at` is a time.

**No fix was tried at first,** for lack of time.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. Whether a world has a module is read from its replayed state, and not guessed from its log. One that has none is made again with its terms, and so an unfilled match is filled from its template.

**Test.** In `crates/past/tests/stories/restores`: `lost_clusters::a_template_and_its_unfilled_match_come_back_with_their_terms`, which fails if a state with no module is an error. The script showed the bug at f116f0ee, and no longer does.

**Cost.** None beyond that of the design.
