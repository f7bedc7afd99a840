# B9968. A new world with no module barred the past of its deleted namesake

**Found by** the outside test of the fixes of restores. [B8303's fix](B8303-feed-follows-a-dead-life.md) caused it, and no release had it.

**How it showed.** A world was deleted, and its name created again with no module. `sql --at`, `export --at` and `history --to` then needed `--life`, even for a time before the deletion.

**Cause.** The choice of the latest life did not know the point.

**Fix.** It does now, and refuses only `latest`, and a time after the new life's birth.

**Test.** `cluster/unopened.rs` reads a position of the replaced world.

**Cost.** None.
