# The archive

Snapshots and the log had to go to a folder or S3 continuously, with no gap at a failover, and a store that
is down could neither stop play nor fill a disk. Only one design was built for each question below. The others
were turned down on paper, for the reasons given.

## Who writes, and how anyone knows

The obvious design has the primary upload, and log "archived through N" so that replicas know what they may
trim. But that record is itself an entry to archive, a deposed primary needs fencing, and a primary that cannot
reach the store holds up three logs.

Instead a file is named for the entries that it holds, and committed entries never change. So overlaps are
harmless, nobody needs a lock, and a listing is the index. The primary sends every interval. A replica waits four,
lists from its own oldest entry, and sends whatever is missing before it trims. No message or record was added.
With that last rule switched off (`trim-before-archiving`), the simulator finds a gap within 42 seeds.

A gap is still possible: all three voters may run out of room, or skip to snapshots. The simulator's check is
therefore exact about it. A gap is a failure unless *every* voter lost entries in one of those ways, and even
then a snapshot must bridge it. Without the bridge (`archive-leaves-gap-open`) that fails within 1,411 seeds.

## Committed is not enough

An input that no copy can run is condemned by entries *further on* in the log. A reader that streams segments
would run it first, and die of it. So a copy archives only what it has served or has a proven snapshot of, and a
segment names its condemned positions. Leaving them out is caught within 119 seeds.

## Removing files without a lock

Snapshots share packs, so the natural collector removes the pieces that no manifest names. That races with any
upload: one node sees a piece and skips it, another removes it, and the first writes its manifest.

So pieces live in a folder for each *period* of the world's time, and only a whole period goes, once it ended
before the oldest snapshot that is kept. A late writer can then harm only a snapshot that has already expired. It
costs a whole copy of the world for each period, four to a retention. Ages are in the world's time, so a wrong
clock removes nothing, and nor does a world that has stopped.

Nothing is pinned on the node during an upload either. A lease would have held back the log for as long as a slow
store liked. If the snapshot is replaced, the next finds most of its pieces already there.

## A restore goes through the log

A restored world could have been born from a snapshot placed on three nodes. That would have touched suspects,
proofs and placement, all of which were changing. Instead it is born empty, and its first inputs are its module,
its rows, and "open if the hash is this". It needed nothing of replication, every copy checks the hash, and "never
overwrite a live world" is one line of the state machine and not a race between requests.

The price is that the world passes through the log once. For 1,008,873 rows of Lanternfall that was 780 steps,
and 68.6 MB of archived log beside a snapshot of 61.5 MB.

The first idea for positions was to leap to the next multiple of 10¹² after the archive's last. But the archive
may lack its tail, or an earlier restore, and those are just what clients have seen. The time in microseconds needs
no knowledge at all. Positions of sixteen digits are the price.

Dropping the sessions would have left every player standing on the map for ever. Each who was present gets a
session that has already run out, so the game's own `disconnect` tidies up.

## Counts

A scaled-down busy world (600 players, 0.2 GB) archived 202,541 transactions, its loading included, in 3.8 MB: 19
bytes each. At that rate a week of a full busy world, about 3 billion transactions a day, is some 400 GB.

## Wrong guesses

- **The first S3 server was wrong.** s3rver leaves out a common prefix that has no file directly in it, so the
  archive seemed to have no worlds. The tests now use moto ("Test against moto, whose listings are S3's…").
- **The leap of positions looked free.** The executor counts positions as work, and the steward places worlds by that
  count, so a restored world seemed to have done two centuries of it in a second. It was found by reading, before any run showed it.
- **A world's id was to name its folder.** A cluster founded again with the same secrets counts from 1 again, and
  that is precisely the disaster that backups are for. A *life* is a hash of the id and of the boot ids that the
  directory recorded at the world's birth.
