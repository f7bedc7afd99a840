# What cannot be read is never nothing

Ten bugs of 2f4e801e had one cause. Something that an archive lacked, or had failed to give, was taken for a past in which nothing had happened: a log that ran out, a pruned directory, a lost settings file, a read error, a time that a loss had given up, and a time in the future.
Each command then exited with 0 and another state. Earlier rounds had mended such cases one reader at a time, and each time left a cousin (B9202 is B8308's).

So each is now an error at the lowest place that all readers share.

| What | Where it becomes an error |
|---|---|
| A gap, with or without log beyond it | `Archive::reads` |
| Settings that contradict the mark | `Archive::settings` |
| A time that was given up, or has yet to come | `Past::any_state_at` |
| A directory that has no state at a time | `DirectoryAt`, which says why |
| A store that fails to answer | The bucket that a plan reads |

## A failed read

The planner goes on without many facts, and rightly: damage after the point must not stop a restore, nor damage in a world that is left out. About fifteen places turn an error into a default.

- *Mend each place,* so that it passes on an error that may pass. Errors now keep their causes (`reprise_past::may_pass`), so this can be done. But four of those places return a plain `bool`, and the next one that is written would bring the bug back.
- *Void the plan if any read has failed.* This was chosen. The bucket asks a file system three times, and remembers a failure. `Recordings::plan` then fails, whatever the planner made of it.

The price is that a file which can never be read, as on a bad sector, stops even a restore that could do without it. The error names the file. Once that is moved aside it is a gap like any other.

## A gap before a snapshot

Listing the snapshots only when the log runs out would save a request. But a snapshot may have come since the segments were listed, and would look like a gap. A node sends a snapshot after the log that leads to it, so listing the snapshots first cannot be wrong.

## A time that was given up

The first idea was to refuse every time between the last input that was kept and the era's first. That refuses a week of a sleeping world that has lost nothing, whose heartbeats have long been replaced. So a time is refused only if an earlier era shows another state there.

## A pruned directory

A directory's archive begins at a snapshot both when it has been pruned and when its cluster was upgraded to revision 8. That snapshot's revision does not tell them apart, since it may have been taken after the upgrade. The birth mark does: it has the time at which archiving began.
A directory without one counts as pruned, which is refused.
