# B1313. On a thin link, the archive never caught up after an outage

**Found by** the outside test of stores and rewinds.

**How it showed.** 241 MB were sent, and 0.3 MB arrived.

**Cause.** Every request was given up after 30 s, however well it advanced.

**Fix.** An upload has 30 s and the time for its bytes at 16 KiB/s. Any other request is given up only after 30 s of silence.

**Test.** `store_answers::an_upload_has_time_for_its_size_and_not_the_librarys_fixed_time`.

**Cost.** A full segment's upload that hangs is given up after nine minutes. The alarm still rings after 30 s. `AWS_TIMEOUT` has no effect.
