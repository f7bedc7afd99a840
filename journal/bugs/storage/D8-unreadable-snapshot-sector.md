# D8. One unreadable sector in a snapshot left a copy without a state

**How it showed.** With one sector of a manifest or a pack giving `EIO`, the copy logged `snapshot failed` for ever, with two sound peers up.

**Cause.** Only wrong bytes counted as damage. A read error ended the listing of snapshots, or the transfer that would have replaced the piece.

**Fix.** Manifests and blocks are read as [the log is](D7-unreadable-log-sector.md), and a bad sector is damage to every reader: loads, loans, scrubs, the archivist and `verify`.
A piece that would land on a bad sector goes into a copy of its pack, which takes the pack's name. Other pieces that shared the sector are fetched again.
A snapshot that is set aside keeps all that can be read.

At first a burst of failed reads could cost a sound snapshot: the scrub forgot it, and the next tidying removed it before there was another. So a bad
sector is an error of its own, `Unreadable`. A running copy writes a new snapshot and keeps the old until then, no pack is removed while a kept manifest
cannot be read, and a copy of a pack counts only if its bad sectors fail again after it is written (the tests `a_burst_of_failed_reads_…`, and
`a_snapshot_outlasts_a_spell_of_failed_reads` on real nodes).

**Tests.** `a_bad_sector_anywhere_is_damage_and_a_peer_repairs_it` and `a_failure_that_is_not_damage_is_not_called_that`, in `crates/disk/tests/snapshot/faults.rs`.

**Cost.** A transfer reads what is already there before it writes a piece. Leaving a bad sector needs room for a copy of one pack.
