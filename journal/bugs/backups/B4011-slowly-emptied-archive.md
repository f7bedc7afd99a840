# B4011. An archive that is emptied slowly is not sent a sleeping world again

**Found by** the outside check of clients at b27bd50b, which tried the fix of DOUBT-1.

**How it showed.** The heartbeats were removed, as a recursive deletion does first, and a sleeping world's folder 25 s later. After 90 s that world could not be restored, and no copy had an alarm. With all removed at once, it was back in 12 to 18 s.

**Cause,** inferred. Each node settles its doubt by one survey, while the world's files are still there. Nothing looks again until the daily survey.

**Fix.** One look cannot settle a doubt about a deletion that may still be going on. A node whose heartbeat has gone has its copies look at once, again after 30 s, and then at doubling intervals until those reach a day.
So a world's files are missed no later than 30 s plus the time that the deletion had taken by then.

**Restarts.** At first the schedule was only in memory. So if every node restarted while the archive was being emptied, the sleepers whose files went afterwards were not sent again. In [an outside check](../../runs/outside-check-of-the-archive-fixes-at-2f337d4a.md), two of six could not be restored 75 s later.
Now the file `heartbeat` in the data folder holds the next wait, and is written before the heartbeat is. It also says that there has been one, so a heartbeat that goes while the node is down is missed too.
A record in the log would have needed a revision, and a time would have rested on the calendar.

**Test.** The scenario `archive_is_emptied_slowly`, which failed without the fix. It removes the world's files twice, the second time after the second look. The finder's script passes.
`archive_is_emptied_across_a_restart` adds a reboot of every node, and was seen to fail with the planted bug `restart-forgets-an-emptied-archive`.

**Cost,** by reasoning. After an archive has been emptied, each sleeping world wakes and is surveyed twelve more times in a day and a half. Otherwise none.
