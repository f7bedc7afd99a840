# B2022. After a restore, an old export brings back deleted rows if the table is empty

**Open.** The outside test of the operator's tools exported three items, deleted them all, restored the world, and imported the export. They came back. If any row remains, the import is refused.

**The cause.** A restored world has a new nonce, so its own stamps count as another world's, and those may fill an empty table.

**What was considered.** No fix was built. A stamp has only the nonce, and neither the world nor the directory keeps that of the world that it was restored from. Dropping the exception would refuse
an export that fills a new world, which the manual allows. Putting the name in the stamp would refuse one that fills a world that was published again. The fix is for a restore to carry its ancestors' nonces.
