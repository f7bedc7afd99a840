# B2016. A deletion that failed on a full archive took the world down

**Found by** the second outside test of the operator's tools.

**How it showed.** `world delete` exited with 1, and calls then got 503.

**Cause.** An idle world had nothing to send, so its first write was the mark, after its end was logged.

**Fix.** The primary writes a probe before it says that it is ready.

**Test.** `restored_settings::a_deletion_whose_archive_takes_no_write_leaves_an_idle_world_serving`.

**Cost.** Two more requests for a deletion. An archive that fails just after the probe still holds the deletion up until it works.
