# B5401. An old gap in a world's archive refused its restore to the end

**Found by** the outside check of the fixes of restores. A regression of [B4910](B4910-final-receipts-hide-a-dependence.md)'s fix.

**How it showed.** A message bounced while its sender's archive was dropping log. A snapshot bridged the gap, but the sender's restore to its end failed with "the archive is incomplete".

**Cause.** The check replays the moment of the bounce, and passed on the error if that could not be read.

**Fix.** `depends_beyond` and `parted_beyond` print a note, and answer as they do for a bounce that has expired from the archive.

**Test.** The finder's script, `b5401_old_gap_fails_a_restore.py`. It passed in one run with the fix. There is none in CI.

**Cost.** Where the bounce cannot be read, for whatever reason, it hides an earlier trade as it did before B4910's fix (reasoned).
