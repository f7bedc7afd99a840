# B1107. The simulator owed the end of a cap that a full disk rightly kept

**Found by** seeds 930001151, 930005294 and 930006009 of 38b04800.

**How it showed.** A voter's disk was full for good, and its world was "still capped" 20 s after the storm.

**Cause.** The check was wrong. A voter with no free disk caps its worlds until its log is refused a write, after which a cap would spare it nothing.
In these quiet runs every write fitted in the padding that the log had written ahead, so the voter went on voting, and capping.

**Fix.** The cap may stay while one of the world's voters shows no free byte, and its process has neither been refused a write to its log nor used its ballast. From the first refusal it must go, as before.

**Test.** The planted bugs `cap-for-a-full-disk` and `keep-a-cap` show that the check still fails.
