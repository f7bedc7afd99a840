# RP1. Adding a `due` column emptied the table

**Found by** trying other systems' bug reports on f116f0ee.

**How it showed.** A table of mail gained `expires` as its `due` column. The plan named no loss, and two seconds later the table was empty, against UPG-3.

**Cause.** A new column starts at zero, so every row was overdue. [B4006's fix](B4006-added-period-of-zero.md) had looked only at the period, and only at a column that was new.

**Fix.** From revision 8, each role is checked against each way of getting it.

| Role | A new column with no default | With a default, or from a function | A column that was there |
|---|---|---|---|
| `due` | Refused in the plan | Fails at the switch if a row is overdue, without `--destroy` | The same |
| `every` | Refused in the plan, as before | The author's own | Fails at the switch if a row has zero |
| `auto` | Refused, as before | The same | The same |
| A key, or `unique` | Fails on the first duplicate, as before | The same | The same |
| `cursor` | Empty is the start, which is right | The author's own | Not checked: the schema does not have this role |

The last column matters because a zero can be filled in by one upgrade and given its role by the next. The rows are looked at after the upgrade reducer, which may set them.
A due time that moves within a table of timers fails only if it makes some timer later than the latest was already. A table whose timers all repeat loses no row, and needs no consent.

Asking for `--destroy` whenever rows become timers was weighed. It would ask it of an author who has given every row a good time, and so teach people to add the flag.

**Tests.** `world/tests/scenarios/roles.rs`, seen to fail with the feature off, and the command in `cluster/conversions.rs`.

**Cost.** One look at an index. When an existing column becomes the period, the switch reads that table once. A plan reads no rows, so it can only warn, with `may_destroy`.
