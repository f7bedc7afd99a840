# D12. Voters that restarted while the directory was down stopped archiving, with no alarm

**How it showed.** The world served, its status had no `archive`, and 40 s later the archive had 1 of 21 notes. Also found as P3 and K10.

**Cause.** An archive is named only by an agreed listing, and only a round of hashes made one. There may be none after the directory's newest snapshot.

**Fix.** A directory that is loaded from a proven snapshot begins with that listing as agreed, and says so at once. A voter that should archive always has a status, and
raises the alarm if it cannot name its archive in time.

**Test.** `archiving::voters_that_restart_while_the_directory_is_down_go_on_archiving`.

**Cost.** `archive.life` in a status can be null.
