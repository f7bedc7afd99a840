# B621. A world that was opened during an outage of the archive came back closed

**Found by** the outside test of the operator's tools.

**How it showed.** The nodes restarted meanwhile, and the mark stayed.

**Cause.** A new process assumed that there was no mark.

**Fix.** It compares with the archive. Settings are named by the directory's position, so a copy that is behind cannot undo a change.

**Test.** `the_latest_settings_count_whichever_process_records_them_and_in_whatever_order`, in `archive/tests/facts.rs`.
It fails if a new process takes the archive to have an open world's settings, and also if it takes it to have no mark. At first it did not look at the mark.

**Cost.** None.
