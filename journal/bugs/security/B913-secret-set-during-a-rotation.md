# B913. A secret that was set during a rotation was lost at `finish`

**Found by** the outside test of access.

**How it showed.** It was set through a node that had yet to switch. Afterwards no node could open it.

**Cause.** That node sealed it with the old key, and the primary looks for old seals once in an epoch.

**Fix.** As for [B313](B313-rotation-skips-sleepers.md), the old sealing key is kept.

**Test.** That bug's.

**Cost.** None.
