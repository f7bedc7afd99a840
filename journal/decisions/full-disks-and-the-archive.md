# A full disk drops its unsent log, and memory keeps it

**The problem.** A copy keeps its log until the archive has it, and stopped waiting the moment that its disk was full. Equal disks fill together, so all three dropped the same unsent entries,
and an archive that had never failed could not restore up to an interval of play (O2). The simulator missed it because it excused every gap that a node had announced.

**The rule.** A full disk is a reason to drop entries from the disk, and from nowhere else. Play never waits for the archive.

| Option | Result |
|---|---|
| Drop the entries from the disk and from memory at once (the old rule) | On real nodes, 44 entries could never be restored |
| Give up if the last request failed | Not built. One failure minutes ago would cost a gap with no attempt, and a store that hangs would still hold the disk |
| Keep them on disk until the archive has taken nothing for 30 s, and for 2 s at least (built first, 0574834a) | No gap beside a working archive. But play waited up to 30 s for one that had just failed, 2 s for one that was known to be down, and without bound for a slow one. A longer outage still left a gap |
| Drop them from the disk at once, and send them from memory (chosen) | No wait, and no gap beside an archive that works, fails or hangs |

The wrong guess behind the third was that the log on disk and the log in memory must be trimmed together. They need not: the entries are committed and in a snapshot, so only the archive wants them.
`Group::trim_disk` writes the `Trim` record alone. The backlog's bound still guards memory. Putting earlier entries back first writes those that were only in memory, since a log on disk may have no hole.

**The cost.** A process that ends before it has sent them loses them. If all three do, the archive has the gap that it would have had anyway, and the next primary raises `ArchiveGap`. The simulator excuses a gap in that case alone.

**Evidence.** The scenarios `full_disks_beside_a_working_archive`, `…_failing_archive` and `…_hung_archive` excuse no gap, and the last two require that a disk has let go while the archive is out.
The old rule is the planted bug `full-disk-skips-the-archive`. On three real nodes whose disks were full for 5 s, the archive had no gap, both when it worked and when it was read-only for 14 s.
Writes were served again after 3.1 s in both runs, counted from the first that failed.
