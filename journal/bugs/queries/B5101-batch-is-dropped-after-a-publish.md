# B5101. After a publish, a driver's batch succeeded and wrote nothing

**Found by** the outside check of the fix for [B4805](B4805-prepared-statement-keeps-its-types.md), which caused it. No release has it.

**How it showed.** A publish widened a column. On a pooled connection, asyncpg's `executemany` of a generator then returned with no error, and the table had 0 of 50 rows.

**Cause.** The node told the driver to prepare the write again. asyncpg does so and repeats the call by itself, with the iterator that the first try has used up.

**Fix.** B4805's fix is undone, since a rounded value is milder than lost rows.

**Test.** B4805's later fix ends the session instead. The finder's script passed with it, and B4805's test now has that batch from a generator.
