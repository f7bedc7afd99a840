# An outside check of disks and memory at 0d10b61e

It covered the fixes since e74c00ea to full disks, memory caps, costly watchers, imports, mixed data folders, readers and timers.
It found six bugs, four of which came with those fixes. No confirmed write was lost.

## Method

The changes were read, and the likeliest ways to break them were tried on release builds, as separate processes on loopback.
Disks were tmpfs of 400 MB or 4 GB, or ext4 of 8 GB. The scripts were in `tests/known-bugs/disks-1`.
Each bug showed at least twice, and each script passes with `--control`.

## Finds

| Bug | Grade | New | What happens | Cause |
|---|---|---|---|---|
| B3001 | 2 | Yes | A 50 ms tick stops for 17.6 s of an 18.4 s burst, if a 2 s timer shares its table. At e74c00ea its longest gap was 141 ms | `fire_timer` asks only each table's first row whether it is a tick |
| B3002 | 2 | Yes | Under `ulimit -v` of 128 GiB, nodes accept and run 11 worlds. After a rolling restart, or an upgrade from 495c5681, each loads 8 and none gets ready | `Load::admits` applies the limit for waking to copies that have not slept |
| B3003 | 2 | No | With two of four small disks full, no deletion succeeds, even by force. Both ballasts go from 12.5 MiB to nothing. A ballast of 128 MiB lost 25 MiB, and was enough | The ballast is open to the entries of every world, including those that play on elsewhere |
| B3004 | 2 | Yes | An unedited CSV that e74c00ea exported turns `Total` and `Suma` into `'Total` and `'Suma`. One from 495c5681 does not | `needs_mark` no longer knows labels, so `unmarked` leaves their marks |
| B3005 | 3 | Yes | A world is capped at 807 MiB, and at 984 MiB once seven idle worlds have each had an empty call | Only `announce` frees touched memory, and an idle world does not reach it |
| B3006 | 3 | No | `--every-world` is ignored in silence for a confined reader that was listed without it | `list_reader` and `run_confined` do not compare duties |

## What held

- **Deletions on three nodes** succeeded in all 7 runs with full disks: with an archive, with sleep after 2 s, with a tick, by force, during an import, and with disks that filled one after another.
- **Copies that wait for memory** kept their disk within 124 MB through 8 kills under load. Once they could load, they had all 8,295 confirmed writes.
- **A node that is short of memory** kept the same hash as two others over 3,700 calls, half of which used or were refused large amounts of it.
- **Costly watchers** alone were closed at each of 12 upgrades, with 10 of them beside 30 honest ones. No call took over 0.6 s. Where they shared threads, e74c00ea closed all 30 in 6 of 6.
- **The log** lost none of 4,173 writes, and set no file aside, through 30 kills that began with an upgrade from 495c5681. Another founding's segment was refused, and an old copy of its own was set aside.
- **Exports** of 3,023 awkward texts came back unchanged, with and without `--plain` and `--piecemeal`.
- **Duties** that differ from the listed one were refused on an empty folder, both ways. Folders of 495c5681 started.

## Not covered

Caps on the indexes of tables with rules, the pool for frozen views, lanes that are 64 MiB behind, joins that are hurried, rows of totals, and named pipes.

## Leads

- By the code, B3002 needs no `ulimit` on a node that has been given just over 15,000 worlds.
- Any request for a world's copies opens the ballast. One `reprise copy list` spent all 4 MiB of it on a node that was behind. A disk that is filled at once has no more than that.
- Disk room is kept in full only for the largest sleeping world. Several that compress well could wake, be rewritten, and fill the disk.
