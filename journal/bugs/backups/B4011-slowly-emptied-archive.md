# B4011. An archive that is emptied slowly is not sent a sleeping world again

**Open.** **Found by** the outside check of clients at b27bd50b, which tried the fix of DOUBT-1.

**How it showed.** The heartbeats were removed, as a recursive deletion does first, and a sleeping world's folder 25 s later. After 90 s that world could not be restored, and no copy had an alarm. With all removed at once, it was back in 12 to 18 s.

**Cause,** inferred. Each node settles its doubt by one survey, while the world's files are still there. Nothing looks again until the daily survey.

**No fix was tried.** Surveys could be repeated at growing intervals after a doubt. Each is a listing for every world.

**Test.** `operator-1/b4011_slowly_emptied_archive.py` is expected to show it.
