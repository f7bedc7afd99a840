# N57. Four of 5,000 fresh seeds fail

**How it showed.** Seeds 5000000 to 5005000 were played at 3323e1ca, and four failed. They had three causes, and all four now pass.

| Seed | What the check said | Cause |
|---|---|---|
| 5000053 | A client was told that its call failed, and no history has that run | The check: [N58](../modules/N58-run-without-a-reply.md) |
| 5002277, 5002761 | A revoked token still gets a status | The check: [N59](N59-wait-in-a-freeze.md) |
| 5004503 | The archive has a gap from entry 4 to entry 5 | The product: [N60](../backups/N60-new-life-with-a-gap.md) |

**Test.** The seeds are in `crates/sim/tests/failed-seeds.txt`, and each cause has a test of its own.

**Excuses that were narrowed with it.** [SIMULATOR.md](../../../journal/runs/simulator-at-efa92482.md#what-is-excused) has what is left of each.

- A step of a restore could be refused as "nearly full" if its world had ever had a cap. Now the replay must have refused a step under a cap that the whole state would pass.
- While a record that forgets a world was not synced, nothing was asked of that world on that disk. Now that holds only if the record has outlived the crash.
- A world whose loss had been accepted counted as deleted, so a node could have forgotten it. Now the directory must have stopped listing it.
- Nothing checked the runs of deleted ids. Now each id in one must be a deleted world's, when it is logged and when it is recovered. The planted `overrun-a-deletion` shows that.
- `resuming_another_players_view_from_the_past_shows_nothing_of_it` had come to try only resumed sessions. It tries fresh ones again too.
