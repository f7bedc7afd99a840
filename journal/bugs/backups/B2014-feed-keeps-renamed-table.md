# B2014. The feed never emptied a table that a publish had renamed

**Found by** the second outside test of the operator's tools.

**How it showed.** A reader had the same 500 gold under both names.

**Cause.** A reset walked only the new schema.

**Fix.** It first resets each table that the publish has dropped or renamed.

**Test.** `reading::a_feed_resets_the_tables_that_a_publish_drops_or_renames`, in `crates/past`.

**Cost.** None.
