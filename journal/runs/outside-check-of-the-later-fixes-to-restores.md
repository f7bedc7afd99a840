# Outside check of the later fixes to restores

A tester who wrote none of them read the fixes of B9961 to B9968, and tried them and their neighbours on real nodes, at 276b1387.
The nodes were debug builds (but for 2f4e801e), three or four to a cluster, on loopback. Each find was seen at least twice, has a control that passes, and was also run on 2f4e801e. The causes were read, and not patched. What held was run once.

## Finds

| Id | Grade | The fixes | What happens |
|---|---|---|---|
| [B9992](../bugs/backups/B9992-unweighed-sleeper-keeps-the-room.md) | 1 | B9964's missed it | `--replace` deletes a sleeper and cannot fill it, if another sleeper's listed weight is too low |
| [B9993](../bugs/backups/B9993-sleepers-bar-a-replacement.md) | 2 | B9964's caused it | A world that has filled its nodes cannot go back to a thirtieth of its size, if they have many sleepers |
| [B9991](../bugs/backups/B9991-closing-amid-a-replacement.md) | 2 | Missed it | A closing just before the record of `--replace` is confirmed, and lost |
| [B9994](../bugs/backups/B9994-read-copys-node-becomes-a-voter.md) | 3 | B9604's missed it | The new world is seated on its read copy's node, and has one copy fewer |

## What held

- **Two restores at once, with an archive in SeaweedFS.** In seven rounds of `--all`, `--with` and one world, the rows were always those of a run that had succeeded, and the closed world stayed closed. A drill, a query by age and a restore after the cluster's loss then passed.
- **Closed worlds after a cluster's loss.** Eight sequences mixed `--at`, `--as`, `--except`, `--open` and `--replace`, over worlds that were closed, deleted, renamed or had no module. Only `--open` opened any, and only those that its run filled.
- **B9709's check** did not refuse a time 34 s before a fork, a copy, a match and two restores. The worlds that would be deleted were named.
- **Signals.** After twelve interruptions, four of them as the record was sent, the world either took a write with no wait for a fence, or was pending and came back with one more run.
- **Room.** Sleepers of 76 and 88 MB were replaced beside more sleepers than would fit awake.
- **`verify`** passed on three stopped nodes, after those restores and interruptions.
- **Read copies** were kept through three replacements that left the voters where they were.

## The tests that were changed

`cluster/unopened.rs` gains an assertion and loses none. By their counts of lines, `restore_checks.rs`, `restore_records.rs` and `unreadable.rs` only gain tests. The edits to `record-6/puppets` in e14a6805 are not about restores, and were not read.

## Leads

- The loser of two `--replace` runs at once may be told to "Add --replace", which it has.
- `--all --replace` is refused on nodes with more sleepers than fit. That is B4908, now found before anything is deleted.
- By reading, `last_listed` asks only the cluster of the restored life. After two lost clusters, a closing that only the second one's directory has may be missed.
- A quota or a template's terms that change just before the record may be lost as in B9991.
- Not tried: wrong clocks (B9705, B9708, B9710, B9965), accepted losses (B9703, B9967), B9962, B9963, B9968, damaged folders for `verify`, a failing object store, and nodes that fail under load.
