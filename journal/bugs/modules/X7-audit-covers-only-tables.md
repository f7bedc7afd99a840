# X7. A bit that flipped in the module or a receipt was never caught, and spoiled every later snapshot

**How it showed.** The comparison, the audit and the snapshot's reading back all passed, and then the snapshot could not be loaded. A retry
got 43 for a call that had returned 42.

**Cause.** The hashes of the module, of an upgrade's module and of each receipt are worked out once and kept. The audit was lent only the
game's tables, and the reading back checked only rows.

**Fix.** A frozen world carries `Checksums`: the kept hashes that go into the compared ones, and checksums of the schema and of the rest of
the header. The audit and the reading back both work each of them out again, the second from what is on disk, and the audit reads the keyed
receipts too. The runtime compiles a module again if its schema has changed in memory, so that a rebuild mends that.

**Test.** `disk/tests/snapshot/flipped.rs`, the scenario `flipped_module`, and the simulator's fault `StateFlip`. The planted bug is
`audit-only-tables`.

**Cost.** At each audit the executor takes a pointer to each session, as for a snapshot, and a job hashes the module, the sessions and the
keyed receipts. While an upgrade is under way, each freeze hashes its module. No format changes.
