# WEAK-1 and others. The old limits of seats, clocks and memory

These first had one line each here. [A second reading](../../runs/outside-check-of-the-core-at-fa74359a.md) found that six of the lines did not show that no fix is possible. Each now has its own page.

| Of | Pages |
|---|---|
| Lost writes | [WEAK-1](WEAK-1-old-disk-after-node-lost.md), [WEAK-2](WEAK-2-restored-memory-or-two-old-disks.md), [WEAK-3](WEAK-3-replaced-machine-with-two-seats.md), [WEAK-4](WEAK-4-lost-majority-serves-on.md), [WEAK-5](WEAK-5-rewind-accepts-a-loss.md), [N46](N46-two-histories-from-one-founder.md) |
| Memory | [WEAK-6](../storage/WEAK-6-corrupt-memory-answers-wrongly.md), [WEAK-7](../storage/WEAK-7-lone-state-is-trusted.md), [KN-18](../fleet/KN-18-flip-in-the-directory.md) |
| Seats | [WEAK-12](WEAK-12-power-cut-beside-a-seated-absentee.md), [KN-43](KN-43-world-placed-on-a-dead-machine.md), [R17](R17-silent-joiner.md), [R19](R19-stand-in-votes-first.md) |
| Clocks and players | [KN-6](KN-6-clocks-ahead-at-the-start.md), [KN-7](../messages/KN-7-leap-ends-a-keys-day.md), [KN-21](../messages/KN-21-players-behind-a-cut-link.md) |
