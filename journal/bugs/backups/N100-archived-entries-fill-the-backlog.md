# N100. Entries that were archived already filled the backlog, and the archive got a gap

**How it showed.** A test of [N28](N28-archive-lends-no-snapshot.md) failed now and then. A replica with a backlog of 100 kB proved a snapshot, said `no room to wait for the archive`, and trimmed four entries that
a working archive had yet to get. The primary, which would have sent them, had just been killed. With that gap the archive had nothing to lend, and the world waited for the primary to come back.

**Cause.** Once a snapshot was ahead of the archive, the whole log counted against `--archive-backlog-bytes`. That included all that was archived, and was to be trimmed in the same turn.

**Fix.** A log counts only once it has been trimmed as far as the archive allows (`Archivist::weigh`). A full disk still does not wait.

**The test was wrong too.** A node may still give entries up, if more than its backlog is unarchived, or if it has yet to look at the archive since it started. The tests that strand a small node took an archive without a gap for granted.
Their setup now gives the archive what the killed node would have sent in its next round. Their limits, load, faults and checks are as they were. With the archive away just before the kill, the old setup failed as above, and the new one passed.

**Test.** `entries_that_are_archived_already_do_not_fill_the_backlog` in `cluster/backups.rs`.

**Cost.** A log that is to be given up is held until its archived part has been trimmed, which goes at 512 entries in 4 ms. That is calculated, and not measured.

**Attacks.** A log that is not counted is being trimmed as fast as it can be, so to give it up would free nothing sooner. With the archive away, and a third node dead, too old, restarted again and again, or with a disk
that stalled now and then, the running nodes still gave their entries up. Logs grew longer only while nothing waited for the archive, as when a snapshot was on loan to a peer.
