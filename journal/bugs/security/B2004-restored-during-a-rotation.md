# B2004. A world that was restored during a rotation lost its secrets at `finish`

**Found by** the outside test of the operator's tools.

**How it showed.** Its webhooks got 503 after the last step.

**Cause.** Its primary had looked for old seals while the world was still empty.

**Fix.** As for [B313](B313-rotation-skips-sleepers.md), the old sealing key is kept.

**Test.** That bug's.

**Cost.** None.
