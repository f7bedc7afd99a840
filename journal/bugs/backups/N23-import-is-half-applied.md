# N23. A large import could be half applied

**How it showed.** The command and two nodes were killed during an import of 400,000 rows. The world was left with 75,296 of them.

**Cause.** A file of over 1 MiB went in several transactions, each of which was visible at once.

**Fix.** Its parts are logged one by one, but only wait. A last input writes them all in one transaction, or none (`world/src/inputs/staging.rs`).
They wait as their caller's receipts, so they are hashed, outlast failovers and snapshots, are bounded by that caller's room, and expire if the command dies.
The steps have paths of their own, so a node of an earlier release refuses them and does not take each for an import.

**Tests.** `cli/tests/cluster/imports.rs`, and the last four in `world/tests/scenarios/importing.rs`.

**Cost.** A new kind of input. The world is held up once for the whole file, and no longer once for each MiB, and a watcher of more than 16 MiB of it must load its view again.
A transaction has to fit in memory, so a file whose rows pass 256 MiB, with 64 bytes more for each, is refused, unless `--piecemeal` asks for a transaction for each MiB as before. Near that bound, 3.3 million rows of 12 bytes took each node
to about 2 GB for a moment, so the bound is lower on nodes of under 8 GiB. An issued token's parts must also fit in its room for receipts, which is 64 MiB under a quota of 2 GiB or less.

This fix caused [N45](N45-imports-at-once.md).
