# Outside check of the archive's fixes at 2f337d4a

It tried the fixes of B4601, B4011 and B4206, and B4102's alarm, on real nodes with the archive in a folder. dae2a5ad is the product before them.
Most runs had six nodes and two worlds. The archive went away, each world confirmed 100 writes, and all three voters were drained, so that only the removed copies had those writes.
At the end every confirmed write was looked for in the world and in the archive. Each case ran once, unless a count is given.

## Finds

All three came from B4601's fix, in which a removed copy withdraws. dae2a5ad has none of them, and neither has d514e858, which undoes that fix.

| Bug | What happens | Cause |
|---|---|---|
| B5201 | A restart of the drained nodes leaves a lasting gap in the archive (3 runs) | A spool's file reached beyond the log's base. After a restart it was written over by a shorter one of the same name, or was removed unsent |
| B5202 | `recover --accept-loss` keeps 0 of 100 confirmed writes, though a drained node is up and has them all (2 runs) | A withdrawn copy was not asked |
| B5203 | The drained nodes give up 230 KB of unsent log each when free disk falls under 2 GiB (2 runs) | The debt had moved from the log to the spool, which is the first thing to go |

B4011 is not wholly mended. If every node restarts while the archive is being emptied, the sleeping worlds whose files go afterwards are not sent again. Two of six could not be restored 75 s later, at d514e858 and at dae2a5ad alike.

## What held

- **At 2f337d4a, with no gap:** a drain alone; a return to the drained nodes (4 runs, among them with kills, sleep, a small backlog and no room for a spool); a kill with no room for a spool; read copies on the drained nodes; retiring them; repairs (2 runs); a deletion once the archive was back; and an accepted loss while they stayed drained.
- **B4601 itself.** With more sleepers than fit, every world answered after repairs on five nodes, and after a drain, restarts and failovers on four.
- **B4011.** A world whose files went 45 s after the heartbeats was sent again, at both commits. At d514e858 so were five that went one by one, with one node killed or a 10 s outage meanwhile, and all slept again.
- **B4206.** The finder's case passes.
- **B4102.** At d514e858 the primary counts the gap once, and counts none if the archive works.

## The same at dae2a5ad

- A deletion that is forced during the outage leaves the archive without that world's unsent writes.
- The old life never gets what it was owed if the indebted copies go on into a new era, which is B4102.
- A new primary may count a gap just before the drained nodes fill it, and so raise `ArchiveGap` for nothing.

## Not tried

S3, mixed versions, a disk that is quite full, writes during the faults, and new cases for B4206.

## Lead

By reading, B5201's first cause is older than the fix. A spool's file is named by its last entry alone. If a node is killed while it trims the entries that it has just spooled, it may spool the rest again under the same name.
